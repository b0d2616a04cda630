// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Header, RowProof, Tables} from "../lib/Tables.sol";

/// @title A table's grant, as a read shows it
/// @notice It takes two lists of words. The first has the id, `app`, `content`, `label`, `rowsRoot`,
/// three bytes for the numbers of rows, row steps and steps, `kept`, `rowGrants`, `reader`,
/// `readerGrants`, `zeroTests`, the note's hash and the path. The second has the shapes.
library RowGrants {
    uint256 private constant PATH_START = 12;
    uint256 private constant MAX_PATH = 8;

    /// @dev An id is followed by zeros, and no handle has a width of zero.
    function isHead(bytes32[] calldata list) internal pure returns (bool) {
        return
            list.length >= PATH_START && list.length <= PATH_START + MAX_PATH && list[0] << 184 == 0;
    }

    /// @dev It never reverts. A header that is not a table's has an id that the executor does not know.
    function decode(bytes32[] calldata head, bytes32[] calldata shapes)
        internal
        pure
        returns (Header memory it, RowProof memory proof)
    {
        (it.app, it.content, it.label, it.rowsRoot) = (_address(head[1]), head[2], head[3], head[4]);
        (it.rows, it.rowSteps) = (uint8(head[5][29]), uint8(head[5][30]));
        (it.kept, it.rowGrants) = (uint256(head[6]), uint256(head[7]));
        (it.reader, it.readerGrants) = (_address(head[8]), uint256(head[9]));
        (it.zeroTests, proof.noteHash, proof.path) =
        (uint256(head[10]), head[11], head[PATH_START:]);

        bytes memory packed = it.shapes = abi.encodePacked(shapes);
        uint256 size = uint8(head[5][31]) * Tables.SHAPE_BYTES;
        assembly ("memory-safe") {
            if lt(size, mload(packed)) { mstore(packed, size) }
        }
    }

    function _address(bytes32 word) private pure returns (address) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return address(bytes20(word << 96));
    }
}
