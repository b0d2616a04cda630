// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../../src/Decryption.sol";
import {Executor} from "../../src/Executor.sol";
import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {EarlierSums} from "../../src/payroll/EarlierSums.sol";
import {Payment, Period, Run} from "../../src/payroll/Types.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {Network} from "../support/Network.sol";
import {vm} from "../support/Test.sol";
import {Step} from "../support/Trace.sol";
import {Upgraded} from "../support/Upgraded.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Office, Pay, Witness} from "./Office.sol";

/// @dev The calls that both releases from before tables had in another form.
interface IEarlierFirm {
    struct Row {
        address account;
        bytes[] inputs;
        eint[] sums;
        bytes note;
    }

    struct Restated {
        bytes value;
        bytes[] carries;
    }

    function pay(Period calldata, bool isItemised, uint32 label, Row[] calldata) external;
    function requestFunding(eint basis, Restated[] calldata) external returns (eint[] memory);
}

/// @dev The same firm and token on a network that began with the first executor. They run an earlier
/// release's code until `_releaseThisCode`.
abstract contract EarlierOffice is BackedOffice, Upgraded {
    bool internal isReleased;

    /// @dev Its folder in released/, and its modules from the last to the first.
    function _earlierCode() internal pure virtual returns (string memory, string[] memory);

    function _releaseThisCode() internal virtual {
        isReleased = true;
        (address tokens,) = _deployModule(_artifact("Token"), 0);
        _releaseCode("payroll", _deployModules());
        _releaseCode("token", tokens);
        _createSecondExecutor();
    }

    function _releases(bytes32[] memory list, address[] memory codes)
        internal
        override
        returns (Releases)
    {
        for (uint256 i; i < list.length; ++i) {
            _releaseCode(list[i], codes[i]);
        }
        return committees.releases();
    }

    function _deployExecutor() internal override(Network, Upgraded) returns (Executor, Decryption) {
        return super._deployExecutor();
    }

    function _apply(Step memory step) internal view override(Network, Office) returns (int256) {
        return super._apply(step);
    }

    function _artifact(string memory name) internal view override returns (bytes memory) {
        if (isReleased || keccak256(bytes(name)) == keccak256("Proxy")) {
            return super._artifact(name);
        }
        (string memory folder,) = _earlierCode();
        return vm.parseBytes(vm.readFile(string.concat("released/", folder, "/", name, ".bin")));
    }

    function _deployModules() internal override returns (address module) {
        if (isReleased) return super._deployModules();
        (, string[] memory modules) = _earlierCode();
        bytes32 next;
        for (uint256 i; i < modules.length; ++i) {
            (module, next) = _deployModule(_artifact(string.concat("Firm", modules[i])), next);
        }
    }

    function _pay(Period memory period, Pay memory pay) internal override returns (eint[] memory) {
        if (isReleased) return super._pay(period, pay);
        IEarlierFirm.Row[] memory payments = new IEarlierFirm.Row[](1);
        bytes[] memory inputs = new bytes[](pay.cents.length);
        for (uint256 i; i < inputs.length; ++i) {
            inputs[i] = _seal(pay.cents[i], 4, Bindings.pay(period, pay.account));
        }
        (payments[0].account, payments[0].inputs) = (pay.account, inputs);
        lastPayment = abi.encode(Payment(pay.account, inputs, ""));
        _do(abi.encodeCall(IEarlierFirm.pay, (period, inputs.length != 1, 0, payments)));
        (,, eint[] memory slip) =
            abi.decode(_event(EarlierSums.Paid.selector), (uint16, uint40, eint[]));
        return slip;
    }

    /// @dev Any carries leave the value right.
    function _requestFunding(Witness[] memory witnesses) internal override returns (eint[] memory) {
        if (isReleased) return super._requestFunding(witnesses);
        IEarlierFirm.Restated[] memory sealed_ = new IEarlierFirm.Restated[](witnesses.length);
        for (uint256 i; i < witnesses.length; ++i) {
            sealed_[i].value = _seal(witnesses[i].value, witnesses[i].limbs, Bindings.firm());
            sealed_[i].carries = _one(_seal(0, 7, Bindings.firm()));
        }
        return IEarlierFirm(address(firm)).requestFunding(firm.summary().treasury, sealed_);
    }

    /// @dev Earlier code gives no pay date.
    function _runOf(uint24 number) internal view override returns (Run memory) {
        (, bytes memory run) = address(firm).staticcall(abi.encodeCall(firm.runOf, (number)));
        return abi.decode(bytes.concat(run, bytes32(0)), (Run));
    }
}
