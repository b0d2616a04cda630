// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {VeilTest} from "../mock/VeilTest.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Veil, eint} from "../src/Veil.sol";
import {AccessList} from "../src/executor/AccessList.sol";
import {vm} from "./support/Test.sol";

/// @dev The example of docs/porting.md.
contract Budget {
    eint public left;
    eint public check;
    eint private _leftAfter;

    constructor(address decryption, uint64 limit) {
        Veil.connect(decryption);
        left = Veil.asEint(limit).allowThis().allowReadForever(msg.sender);
    }

    function ask(bytes calldata amount, bytes calldata witness, bytes[] calldata carries) external {
        (check, _leftAfter) =
            left.sub(Veil.fromExternal(amount, 8)).checkNotNegative(witness, carries);
        check.makePubliclyDecryptable();
        _leftAfter.allowThis().allowReadForever(msg.sender);
    }

    function settle(bytes calldata signatures) external {
        check.checkSignatures(0, signatures);
        (left, check) = (_leftAfter, eint.wrap(0));
    }

    function show(bytes[] calldata carries) external returns (eint) {
        return left.add(left).normalize(carries).makePubliclyDecryptable();
    }

    function double() external returns (eint) {
        return left.add(left).allowReadForever(msg.sender);
    }
}

contract Forgetful {
    eint private _sum;

    constructor(address decryption) {
        Veil.connect(decryption);
    }

    function add(bytes calldata amount) external {
        _sum = _sum.add(Veil.fromExternal(amount, 8));
    }
}

/// forge-config: default.isolate = true
contract MockTest is VeilTest {
    event Nameless() anonymous;

    function setUp() public {
        startVeil();
    }

    function testFuzz_aCheckIsZeroInEveryLimbExactlyIfTheValueIsNotNegative(
        uint64 limit,
        uint64 amount
    ) public {
        Budget budget = new Budget(address(decryption), limit);
        (bytes memory witness, bytes[] memory carries) =
            encryptWitness(budget.left(), amount, address(budget), address(this));
        budget.ask(encrypt(amount, 8, address(budget), address(this)), witness, carries);
        (, bytes memory signatures) = decryptPublic(budget.check());
        if (amount > limit) {
            vm.expectPartialRevert(Rosters.UnknownSigner.selector);
            return budget.settle(signatures);
        }
        int256[8] memory limbs = _openLimbs(budget.check(), address(0));
        for (uint256 i; i < 8; ++i) {
            vm.assertEq(limbs[i], 0);
        }
        budget.settle(signatures);
        vm.assertEq(decrypt(budget.left(), address(this)), int256(uint256(limit - amount)));
        vm.assertFalse(canDecrypt(budget.left(), address(1)));
    }

    function test_anAnonymousEventEndsNoTest() public {
        emit Nameless();
        (, uint256 newHandles) = _evaluate();
        vm.assertEq(newHandles, 0);
    }

    function test_aContractThatForgetsAllowThisLosesItsValueAsOnALedger() public {
        Forgetful app = new Forgetful(address(decryption));
        app.add(encrypt(1200, 8, address(app), address(this)));
        bytes memory second = encrypt(34, 8, address(app), address(this));
        vm.expectPartialRevert(AccessList.NotAllowed.selector);
        app.add(second);
    }

    /// forge-config: default.isolate = false
    function test_theMockRefusesATestThatIsOneTransaction() public {
        vm.expectPartialRevert(bytes4(keccak256("Error(string)")));
        this.setUp();
    }

    function test_aWitnessWithoutCarriesIsRefused() public {
        Budget budget = new Budget(address(decryption), 5);
        bytes memory input = encrypt(1, 8, address(budget), address(this));
        vm.expectPartialRevert(Veil.WrongCarryCount.selector);
        budget.ask(input, input, new bytes[](0));
    }

    function test_theMocksCarriesNormalizeASum() public {
        Budget budget = new Budget(address(decryption), 0x01ff);
        eint shown = budget.show(encryptCarries(budget.double(), address(budget), address(this)));
        vm.assertEq(_openLimbs(shown, address(0))[0], 0xfe);
    }
}
