// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title EIP-712 hashing and signer recovery
library Signatures {
    /// @dev r, s and v.
    uint256 internal constant LENGTH = 65;

    uint256 private constant HALF_CURVE_ORDER =
        0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0;
    bytes32 private constant DOMAIN_TYPE = keccak256(
        "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"
    );

    /// @notice What is signed for a message to this contract on this chain.
    function digest(bytes32 structHash) internal view returns (bytes32) {
        bytes32 domain = keccak256(
            abi.encode(
                DOMAIN_TYPE, keccak256("Veilpay"), keccak256("1"), block.chainid, address(this)
            )
        );
        return keccak256(abi.encodePacked(hex"1901", domain, structHash));
    }

    /// @notice The signer, or the zero address unless the signature is in its one canonical form.
    function signer(bytes32 hash, bytes calldata signature) internal pure returns (address) {
        if (signature.length != LENGTH) return address(0);
        bytes32 s = bytes32(signature[32:64]);
        if (uint256(s) > HALF_CURVE_ORDER) return address(0);
        return ecrecover(hash, uint8(signature[64]), bytes32(signature[:32]), s);
    }
}
