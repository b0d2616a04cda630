// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../src/Veil.sol";
import {Op} from "../src/lib/Handles.sol";

/// @title Runs any graph of operations, for the end-to-end tests
/// @notice Anyone may build on any value and read the result, so it keeps no secrets: do not copy it.
contract Calculator {
    /// @dev `a` and `b` are positions of earlier values. `number` is the constant, the factor, or
    /// the width of the input.
    struct Step {
        Op op;
        uint32 a;
        uint32 b;
        uint64 number;
        bytes input;
    }

    eint[] private _values;

    event Produced(eint value);

    constructor(address decryption) {
        Veil.connect(decryption);
    }

    /// @notice Appends one value for each step, and lets the sender read it.
    function run(Step[] calldata steps) external {
        for (uint256 i; i < steps.length; ++i) {
            eint value = _evaluate(steps[i]).allowThis().allowRead(msg.sender);
            _values.push(value);
            emit Produced(value);
        }
    }

    function _evaluate(Step calldata step) private returns (eint) {
        // Unchecked, so that tests can see what the operators make of any bytes.
        if (step.op == Op.Input) {
            return eint.wrap(Veil._executor().input(step.input, msg.sender, uint8(step.number)));
        }
        if (step.op == Op.Constant) return Veil.asEint(step.number);
        eint a = _values[step.a];
        if (step.op == Op.Add) return a.add(_values[step.b]);
        if (step.op == Op.Sub) return a.sub(_values[step.b]);
        if (step.op == Op.Neg) return a.neg();
        if (step.op == Op.Mul) return a.mul(uint16(step.number));
        return a.fold();
    }
}
