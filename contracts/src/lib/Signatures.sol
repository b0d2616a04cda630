// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice A contract wallet, as ERC-1271 defines it.
interface IERC1271 {
    function isValidSignature(bytes32 hash, bytes calldata signature) external view returns (bytes4);
}

/// @title EIP-712 hashing and signer recovery
library Signatures {
    /// @dev r, s and v.
    uint256 internal constant LENGTH = 65;

    uint256 private constant HALF_CURVE_ORDER =
        0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0;
    /// @dev The code of an account that delegates by EIP-7702.
    uint256 private constant DELEGATION_SIZE = 23;
    bytes32 private constant DOMAIN_TYPE = keccak256(
        "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"
    );

    /// @notice What is signed for a message to this contract on this chain.
    function digest(bytes32 structHash) internal view returns (bytes32) {
        return digest(structHash, address(this));
    }

    /// @notice The same for a message to `verifier`.
    function digest(bytes32 structHash, address verifier) internal view returns (bytes32) {
        bytes32 domain = keccak256(
            abi.encode(DOMAIN_TYPE, keccak256("Veilpay"), keccak256("1"), block.chainid, verifier)
        );
        return keccak256(abi.encodePacked(hex"1901", domain, structHash));
    }

    /// @notice The signer, or the zero address unless the signature is in its one canonical form.
    function signer(bytes32 hash, bytes calldata signature) internal pure returns (address) {
        (bytes32 r, bytes32 s, uint8 v) = (0, 0, 0);
        // Slices would cost a fifth as much as the recovery does.
        assembly ("memory-safe") {
            r := calldataload(signature.offset)
            s := calldataload(add(signature.offset, 32))
            v := byte(0, calldataload(add(signature.offset, 64)))
        }
        if (signature.length != LENGTH || uint256(s) > HALF_CURVE_ORDER) return address(0);
        return ecrecover(hash, v, r, s);
    }

    /// @notice Whether a key, or a contract wallet, has signed. An account that delegates may do either.
    function isSignedBy(address account, bytes32 hash, bytes calldata signature)
        internal
        view
        returns (bool)
    {
        if (account == address(0) || account == address(this)) return false;
        if (signer(hash, signature) == account) return true;
        // Without code, the precompile that echoes its input would seem to agree.
        if (account.code.length == 0) return false;
        (bool succeeded, bytes memory answer) =
            account.staticcall(abi.encodeCall(IERC1271.isValidSignature, (hash, signature)));
        // forge-lint: disable-next-line(unsafe-typecast)
        return succeeded && bytes32(answer) == bytes32(IERC1271.isValidSignature.selector);
    }

    /// @notice False for a contract, which cannot sign a request to decrypt.
    function hasKey(address account) internal view returns (bool) {
        return account.code.length == 0 || account.code.length == DELEGATION_SIZE;
    }
}
