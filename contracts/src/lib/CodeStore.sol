// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Long bytes, kept as the code of contracts
/// @notice Code takes 200 gas a byte, where storage takes 690.
library CodeStore {
    /// @dev A contract's 24,576 bytes, less the STOP that keeps the rest from ever running.
    uint256 private constant PIECE_BYTES = 24_575;

    error NotStored();

    function write(address[] storage pieces, bytes calldata data) internal {
        while (data.length != 0) {
            uint256 size = data.length < PIECE_BYTES ? data.length : PIECE_BYTES;
            // PUSH2 size, DUP1, PUSH1 10, PUSH0, CODECOPY, PUSH0, RETURN; and then STOP.
            bytes memory initCode =
                abi.encodePacked(hex"61", uint16(size + 1), hex"80600a5f395ff300", data[:size]);
            address piece;
            assembly ("memory-safe") {
                piece := create(0, add(initCode, 32), mload(initCode))
            }
            require(piece != address(0), NotStored());
            pieces.push(piece);
            data = data[size:];
        }
    }

    function read(address[] storage pieces) internal view returns (bytes memory data) {
        for (uint256 i; i < pieces.length; ++i) {
            address piece = pieces[i];
            bytes memory part = new bytes(piece.code.length - 1);
            assembly ("memory-safe") {
                extcodecopy(piece, add(part, 32), 1, mload(part))
            }
            data = bytes.concat(data, part);
        }
    }
}
