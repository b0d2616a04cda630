// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Executor} from "../src/Executor.sol";
import {Op} from "../src/lib/Handles.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";
import {Ran, Step, Trace} from "./support/Trace.sol";

/// @dev Makes one transaction of random moves, each of which copies a right or runs a program.
contract Mover {
    Executor private immutable executor;
    address[] private accounts;
    /// @dev The few latest handles, so that moves often meet each other.
    bytes32[6] private pool;
    uint256 private pooled;
    mapping(address app => bytes32[]) private kept;
    uint256 private seed;

    constructor(Executor executor_, address[] memory accounts_) {
        (executor, accounts) = (executor_, accounts_);
    }

    function play(uint256 seed_) external {
        seed = seed_;
        for (uint256 i; i < 8; ++i) {
            address app = accounts[_draw(accounts.length)];
            vm.startPrank(app);
            _move(app, _draw(10));
            vm.stopPrank();
        }
    }

    function _move(address app, uint256 move) private {
        (bytes32 handle, address to) = (_held(app), accounts[_draw(accounts.length)]);
        if (move < 4 || handle == 0) {
            (bytes memory code, bytes32[] memory operands) = _program(app);
            bytes32[] memory results = Trace.words(
                executor.run(code, abi.encodePacked(operands), new bytes[](0), _draw(4) != 0)
            );
            if (results.length == 0) return;
            pool[pooled++ % pool.length] = results[results.length - 1];
            if (_draw(2) == 0) executor.keep("list", kept[app] = results);
        } else if (move == 4 && kept[app].length != 0) {
            executor.recall("list", kept[app]);
            pool[pooled++ % pool.length] = kept[app][0];
        } else if (move == 5) {
            executor.allowTransient(handle, to);
        } else if (move == 6) {
            executor.allowRead(handle, to);
        } else if (move == 7) {
            executor.revoke(handle, to);
        } else {
            executor.allow(handle, to);
        }
    }

    /// @dev Zeros have no bound to overflow, and with so few constants handles are made again.
    function _program(address app) private returns (bytes memory code, bytes32[] memory operands) {
        operands = new bytes32[](_held(app) == 0 ? 0 : 1 + _draw(2));
        for (uint256 i; i < operands.length; ++i) {
            operands[i] = _held(app);
        }
        code = hex"01";
        for (uint256 steps = 1 + _draw(2); steps != 0; --steps) {
            uint256 kind = operands.length == 0 ? 0 : _draw(5);
            (uint16 a, uint16 b) = (256, uint16(255 + operands.length));
            if (kind == 0) code = abi.encodePacked(code, Op.Constant, uint64(0));
            else if (kind == 1) code = abi.encodePacked(code, Op.Mark, a);
            else if (kind == 2) code = abi.encodePacked(code, Op.Mul, b, uint16(_draw(2)));
            else code = abi.encodePacked(code, Op.Add, a, b);
        }
    }

    function _held(address app) private returns (bytes32) {
        uint256 start = _draw(pool.length);
        for (uint256 i; i < pool.length; ++i) {
            bytes32 handle = pool[(start + i) % pool.length];
            if (executor.canUse(handle, app)) return handle;
        }
        return 0;
    }

    function _draw(uint256 range) private returns (uint256) {
        return (seed = uint256(keccak256(abi.encode(seed)))) % range;
    }
}

/// @dev What operators rely on, checked from the events alone.
/// forge-config: default.isolate = true
contract BestEffortTest is Network {
    struct BestEffort {
        uint256 costMs;
        uint64[] buildsOn;
        /// @dev A covered program has paid for it, or a recorded one has been computed from it.
        bool isSettled;
    }

    mapping(uint64 id => BestEffort) private _bestEffort;
    mapping(bytes32 handle => bool) private _isCovered;
    mapping(bytes32 handle => mapping(uint64 id => bool)) private _isResultOf;
    mapping(uint256 blockNumber => uint64) private _counts;
    address[] private _accounts = [address(0xa), address(0xb), address(0xc)];

    function testFuzz_noWayOfCopyingARightHidesUnpaidWork(uint256 seed) public {
        Mover mover = new Mover(executor, _accounts);
        vm.recordLogs();
        for (uint256 round; round < 10; ++round) {
            seed = uint256(keccak256(abi.encode(seed)));
            if (seed % 2 == 0) vm.roll(vm.getBlockNumber() + 1);
            if (seed % 5 == 0) _recordEarlier((seed >> 8) % vm.getBlockNumber());
            _setQuota(_accounts[(seed >> 16) % 2], uint64((seed >> 24) % 200), 0);

            uint256 before = _available();
            mover.play(seed);
            Ran[] memory programs = _programs();
            uint256 owedMs;
            for (uint256 i; i < programs.length; ++i) {
                owedMs += _check(programs[i]);
            }
            vm.assertLe(owedMs, before - _available());
        }
    }

    /// @dev Returns the least that the program must have paid.
    function _check(Ran memory ran) private returns (uint256 owedMs) {
        uint256 costMs;
        for (uint256 i; i < ran.steps.length; ++i) {
            Step memory step = ran.steps[i];
            _assertAccountedFor(step.a, ran);
            _assertAccountedFor(step.b, ran);
            if (step.op != Op.Mark) costMs += step.op == Op.Mul ? 25 : 5;
        }
        for (uint256 i; i < ran.results.length; ++i) {
            if (ran.id == 0) _isCovered[ran.results[i]] = true;
            else _isResultOf[ran.results[i]][ran.id] = true;
        }
        if (ran.id == 0) return costMs + _settle(ran.buildsOn);

        uint256 number = vm.getBlockNumber();
        vm.assertEq(ran.id, number << 32 | _counts[number]++);
        _bestEffort[ran.id] = BestEffort(costMs, ran.buildsOn, false);
    }

    /// @dev An operand comes from a covered program, or from one that this program names.
    function _assertAccountedFor(bytes32 operand, Ran memory ran) private view {
        bool isAccountedFor = operand == 0 || _isCovered[operand];
        for (uint256 i; i < ran.buildsOn.length; ++i) {
            isAccountedFor = isAccountedFor || _isResultOf[operand][ran.buildsOn[i]];
            for (uint256 j; j < i; ++j) {
                vm.assertTrue(ran.buildsOn[i] != ran.buildsOn[j]);
            }
        }
        vm.assertTrue(isAccountedFor);
    }

    /// @dev Settles these programs and all beneath them, and returns the cost of what was not yet.
    function _settle(uint64[] memory ids) private returns (uint256 costMs) {
        for (uint256 i; i < ids.length; ++i) {
            BestEffort storage program = _bestEffort[ids[i]];
            if (program.isSettled) continue;
            program.isSettled = true;
            costMs += program.costMs + _settle(program.buildsOn);
        }
    }

    function _recordEarlier(uint256 number) private {
        _record(number);
        uint64[] memory ids = new uint64[](_counts[number]);
        for (uint256 i; i < ids.length; ++i) {
            ids[i] = uint64(number << 32 | i);
        }
        _settle(ids);
    }

    function _available() private view returns (uint256 sum) {
        for (uint256 i; i < _accounts.length; ++i) {
            sum += executor.quotaOf(_accounts[i]).availableMs;
        }
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
