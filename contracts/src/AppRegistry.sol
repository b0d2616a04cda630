// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Who created each application, and from what code
/// @notice The code at an address does not say what its constructor put in storage. So this
/// contract runs the constructor itself, and a client learns from one call whether an address is
/// the application that it expects. Anyone may create anything: a record is no endorsement.
contract AppRegistry {
    struct Origin {
        address creator;
        /// @dev The hash of the creation code, without the constructor's arguments.
        bytes32 codeHash;
    }

    address public immutable decryption;
    /// @notice All zeros for an address that was not created here.
    mapping(address app => Origin) public originOf;

    event Created(address indexed app, address indexed creator, bytes32 indexed codeHash);

    error WrongNetwork();

    constructor(address decryption_) {
        decryption = decryption_;
    }

    /// @notice Creates an application, unless the caller has already made this very call.
    /// @dev The address covers the whole record, so the record is the same on every fork.
    /// @param arguments The constructor's. The first must be this network's Decryption contract.
    /// @param salt Tells apart applications that are otherwise the same.
    function create(bytes calldata code, bytes calldata arguments, bytes32 salt)
        external
        returns (address app)
    {
        require(bytes32(arguments) == bytes32(abi.encode(decryption)), WrongNetwork());
        bytes32 codeHash = keccak256(code);
        bytes memory initCode = bytes.concat(code, arguments);
        salt = keccak256(abi.encode(msg.sender, codeHash, salt));
        bytes32 hash = keccak256(abi.encodePacked(hex"ff", this, salt, keccak256(initCode)));
        app = address(uint160(uint256(hash)));
        if (originOf[app].creator != address(0)) return app;

        // Recorded first, so that the constructor can ask who its creator is.
        originOf[app] = Origin(msg.sender, codeHash);
        emit Created(app, msg.sender, codeHash);
        assembly ("memory-safe") {
            if iszero(create2(0, add(initCode, 32), mload(initCode), salt)) {
                let reason := mload(0x40)
                returndatacopy(reason, 0, returndatasize())
                revert(reason, returndatasize())
            }
        }
    }
}
