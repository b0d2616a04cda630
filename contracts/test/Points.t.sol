// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {VeilTest} from "../mock/VeilTest.sol";
import {Results, Term, Veil, eint} from "../src/Veil.sol";
import {Draft, Drafts} from "../src/lib/Drafts.sol";

/// @notice The table of docs/contracts.md. A member may be listed only once in a call.
contract Points {
    address private immutable owner = msg.sender;
    eint private zero;
    eint public total;
    mapping(address member => eint) public pointsOf;

    modifier onlyOwner() {
        require(msg.sender == owner);
        _;
    }

    constructor(address decryption) {
        Veil.connectForTables(decryption);
        zero = Veil.asEint(0).allowThis();
    }

    function award(address[] calldata members, bytes calldata inputs) external onlyOwner {
        Draft memory t;
        Term amount = t.input(4);
        Term sum = t.keep(t.allowRows(t.add(t.column(0), amount)));
        t.endRows();
        Term all = t.keep(t.allowReader(t.total(t.load(total), amount)));

        bytes memory cells;
        for (uint256 row; row < members.length; ++row) {
            eint points = pointsOf[members[row]];
            cells = abi.encodePacked(cells, points.isInitialized() ? points : zero);
        }
        (t.table.accounts, t.table.cells) = (members, cells);
        (t.table.inputs, t.table.sender, t.table.reader) = (inputs, msg.sender, msg.sender);

        Results memory results = t.run(true);
        for (uint8 row; row < members.length; ++row) {
            pointsOf[members[row]] = Drafts.valueOf(results, row, sum);
        }
        total = Drafts.valueOf(results, all);
    }
}

/// forge-config: default.isolate = true
contract PointsTest is VeilTest {
    function test_eachMemberReadsItsOwnPointsAndTheOwnerTheirTotal() public {
        startVeil();
        (Points points, address me) = (new Points(address(decryption)), address(this));
        (address[] memory members, uint256[] memory amounts) = (new address[](2), new uint256[](2));
        uint8[] memory limbs = new uint8[](2);
        (members[0], amounts[0], limbs[0]) = (address(0xa), 1200, 4);
        (members[1], amounts[1], limbs[1]) = (address(0xb), 34, 4);
        points.award(members, encryptBatch(amounts, limbs, address(points), me));
        members[0] = address(0xc);
        points.award(members, encryptBatch(amounts, limbs, address(points), me));

        require(decrypt(points.pointsOf(address(0xa)), address(0xa)) == 1200);
        require(decrypt(points.pointsOf(address(0xb)), address(0xb)) == 68);
        require(decrypt(points.total(), me) == 2468);
        require(!canDecrypt(points.pointsOf(address(0xb)), address(0xc)));
        require(!canDecrypt(points.total(), address(0xb)));
    }
}
