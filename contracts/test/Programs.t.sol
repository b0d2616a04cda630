// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../src/Veil.sol";
import {AccessList} from "../src/executor/AccessList.sol";
import {Interpreter} from "../src/executor/Interpreter.sol";
import {Op} from "../src/lib/Handles.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";
import {Ran} from "./support/Trace.sol";

contract ProgramsTest is Network {
    eint private seven;
    eint private foreign;

    function setUp() public {
        vm.recordLogs();
        Veil.connect(address(decryption));
        seven = Veil.asEint(7).allowThis();
        vm.prank(address(0xf00));
        foreign = eint.wrap(executor.constantOf(8));
        _evaluate();
        vm.recordLogs();
    }

    function testFuzz_aProgramGivesTheHandlesOfItsOperationsOneByOne(
        uint16 value,
        uint32 number,
        uint8 k
    ) public {
        bytes memory input = _encrypt(value, 2, address(this), msg.sender);
        Program memory p;
        Term sum = p.add(p.fromExternal(input, 2), p.load(seven));
        Term last = p.fold(p.neg(p.mul(p.sub(sum, p.asEint(number >> 8)), k)));
        p.run();
        vm.assertEq(_programs().length, 1);

        eint slowSum = eint.wrap(executor.input(input, msg.sender, 2)).add(seven);
        eint slowLast = slowSum.sub(Veil.asEint(number >> 8)).mul(k).neg().fold();
        vm.assertEq(_programs().length, 7);
        vm.assertEq(eint.unwrap(p.valueOf(sum)), eint.unwrap(slowSum));
        vm.assertEq(eint.unwrap(p.valueOf(last)), eint.unwrap(slowLast));
    }

    function test_aValueThatWasNeverAssignedLoadsAsZero() public {
        Program memory p;
        Term difference = p.sub(p.load(eint.wrap(0)), p.load(seven));
        p.run();
        vm.assertEq(_open(p.valueOf(difference).allowThis(), address(this)), -7);
    }

    function test_aProgramThatIsBuiltOnceRunsOnOtherValues() public {
        Program memory p;
        Term one = p.load(Veil.asEint(1));
        Term[] memory terms = p.parameters(1);
        Term sum = p.add(p.add(terms[0], one), p.fromExternal("", 1));
        eint value = seven;
        for (uint256 i = 1; i <= 3; ++i) {
            p.bind(terms, Veil.listOf(value));
            p.bindInput(0, _encrypt(10 * i, 1, address(this), msg.sender));
            value = p.runFor(sum);
        }
        vm.assertEq(_open(value.allowThis(), address(this)), 7 + 3 + 60);
    }

    /// @dev Each list moves several times, with other memory taken in between.
    function testFuzz_aProgramOfAnyLengthIsBuiltWhole(uint8 length) public {
        length %= 86;
        Program memory p;
        Term sum = p.asEint(0);
        for (uint256 i; i < length; ++i) {
            sum = p.add(
                p.add(sum, p.load(seven)),
                p.fromExternal(_encrypt(i, 1, address(this), msg.sender), 1)
            );
        }
        int256 n = int256(uint256(length));
        vm.assertEq(_open(p.runFor(sum).allowThis(), address(this)), 7 * n + n * (n - 1) / 2);
    }

    function test_oneOperandWithoutARightStopsTheWholeProgram() public {
        vm.expectRevert(
            abi.encodeWithSelector(AccessList.NotAllowed.selector, foreign, address(this))
        );
        this.negate(foreign, 3);
    }

    function test_aProgramHasAtMost256Operations() public {
        vm.assertEq(_open(this.negate(seven, 255).allowThis(), address(this)), -7);
        vm.assertEq(_open(this.negate(seven, 256).allowThis(), address(this)), 7);
        vm.expectPartialRevert(Interpreter.ProgramTooLong.selector);
        this.negate(seven, 257);

        vm.expectPartialRevert(Interpreter.ProgramTooLong.selector);
        _run(_repeat(Op.Neg, 256), true);
        _run(_repeat(Op.Mark, 256), true);
        vm.expectPartialRevert(Interpreter.ProgramTooLong.selector);
        _run(_repeat(Op.Mark, 257), true);
    }

    function test_aResultOrAnOperandCanBeMarked() public {
        Program memory p;
        Term negated = p.neg(p.load(seven));
        p.markAwaited(negated);
        p.run();
        Ran memory ran = _latest();
        vm.assertTrue(ran.steps[1].op == Op.Mark && ran.steps[1].a == ran.results[0]);

        seven.markAwaited();
        ran = _latest();
        vm.assertEq(ran.results.length, 0);
        vm.assertTrue(ran.steps[0].op == Op.Mark && ran.steps[0].a == eint.unwrap(seven));
    }

    function test_malformedCodeIsRefused() public {
        bytes[9] memory codes = [
            bytes(""),
            hex"01",
            hex"0108",
            hex"010100000000000000",
            hex"01040000",
            hex"01010000000000000001040001",
            hex"01010000000000000001040100",
            hex"0101000000000000000105000000",
            hex"0100010000000000000000000000000000000000000000"
        ];
        for (uint256 i; i < codes.length; ++i) {
            vm.expectPartialRevert(Interpreter.MalformedProgram.selector);
            _run(codes[i], true);
        }
        vm.expectPartialRevert(Interpreter.MalformedProgram.selector);
        executor.run(hex"01010000000000000001", "", new bytes[](1), true);
        vm.expectPartialRevert(Interpreter.MalformedProgram.selector);
        executor.run(hex"01040100", abi.encodePacked(seven, hex"00"), new bytes[](0), true);
        vm.expectPartialRevert(Interpreter.UnknownVersion.selector);
        _run(hex"02010000000000000001", true);
    }

    /// @dev An event that operators could not read would stop them all.
    /// forge-config: default.fuzz.runs = 1024
    function testFuzz_whateverRunsDecodes(uint8 length, uint8 position, bytes1 replacement) public {
        bytes memory whole = abi.encodePacked(
            hex"010100000000000000010001",
            address(this),
            hex"02000000010501000003070002060003040004"
        );
        bytes memory code = new bytes(length < 128 ? whole.length : length % whole.length);
        for (uint256 i; i < code.length; ++i) {
            code[i] = i == position % whole.length ? replacement & 0x07 : whole[i];
        }
        try executor.run(code, abi.encode(seven), new bytes[](1), true) returns (
            bytes memory results
        ) {
            vm.assertEq(_latest().results.length, results.length / 32);
        } catch {}
    }

    function negate(eint value, uint256 times) external returns (eint) {
        Program memory p;
        Term term = p.load(value);
        for (uint256 i; i < times; ++i) {
            term = p.neg(term);
        }
        p.run();
        return p.valueOf(term);
    }

    /// @dev A constant, and then `op` on it.
    function _repeat(Op op, uint256 times) private pure returns (bytes memory code) {
        code = hex"01010000000000000001";
        for (uint256 i; i < times; ++i) {
            code = abi.encodePacked(code, op, uint16(0));
        }
    }
}
