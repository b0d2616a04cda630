// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Rosters} from "../../src/committees/Rosters.sol";
import {TableRuns} from "../../src/executor/TableRuns.sol";
import {Op} from "../../src/lib/Handles.sol";
import {Tables} from "../../src/lib/Tables.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Bookkeeping} from "../../src/payroll/Bookkeeping.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Firm} from "../../src/payroll/Firm.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Offices} from "../../src/payroll/Offices.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {
    Claim,
    Cover,
    NET,
    Officers,
    Payment,
    Period,
    Posting,
    Rates,
    Run,
    Worker
} from "../../src/payroll/Types.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {Network} from "../support/Network.sol";
import {TableEvent, TableTrace} from "../support/TableTrace.sol";
import {Vm, vm} from "../support/Test.sol";
import {Step, Trace} from "../support/Trace.sol";

/// @dev One worker's row of a batch, in the clear.
struct Pay {
    address account;
    uint256[] cents;
    /// @dev An itemised net that stands alone, or nothing.
    bytes net;
    bytes note;
}

struct Witness {
    uint256 value;
    uint8 limbs;
}

/// @dev A firm with Ann and Bob on its books. Its reader, and whoever sends its transactions, is the test.
abstract contract Office is Network {
    uint256 internal constant BOSS_KEY = 1;
    uint256 internal constant ANN_KEY = 2;
    address internal constant BOSS = 0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf;
    address internal constant ANN = 0x2B5AD5c4795c026514f8317c7a215E218DcCD6cF;
    address internal constant BOB = address(0xb0b);
    address internal constant OUTSIDER = address(0x0ddba11);
    uint256 internal constant SALARY = 500_000;
    uint256 internal constant LIMIT = 100_000;
    /// @dev What the firm's rates leave of a cent, in micro-dollars.
    int256 internal constant NET_RATE = 10_000 - 2_200 - 500 - 620 - 400;
    /// @dev 2027-01-01.
    uint16 internal constant NEW_YEAR = 20_819;
    bytes4 internal constant UNKNOWN_SIGNER = Rosters.UnknownSigner.selector;
    // Where a payslip has these.
    uint256 internal constant BALANCE_LINE = 6;
    uint256 internal constant TO_DATE = 7;
    uint256 internal constant BONUS_TO_DATE = 13;

    Releases internal names;
    Firm internal firm;
    /// @dev The token and the payees that the firm is founded with, or nothing.
    bytes internal backing;
    /// @dev The keys that sign approvals. Zero signs nothing.
    uint256[2] internal signers;
    address internal firmsReader = address(this);
    /// @dev Names the latest that `_pay` made.
    bytes internal lastPayment;
    /// @dev The proofs of batches fail while this is set.
    bool internal spoilsProofs;
    uint256 private _serial;
    mapping(bytes32 handle => bool) private _isHonest;

    function setUp() public virtual {
        vm.recordLogs();
        names = _release(_deployModules());
        _found(address(0));
        _hire(ANN, SALARY, LIMIT);
        _hire(BOB, SALARY, 0);
        _coverLimit();
        _evaluate();
    }

    function _release(address payroll) internal virtual returns (Releases) {
        return _releases(_listOf("payroll"), _only(payroll));
    }

    function _releases(bytes32[] memory list, address[] memory codes)
        internal
        virtual
        returns (Releases)
    {
        return new Releases(list, codes, "");
    }

    /// @dev From the bytes that ship, which also keeps them out of every test's own code.
    function _deployModules() internal virtual returns (address module) {
        string[9] memory modules = [
            "Keys",
            "Corrections",
            "Records",
            "Views",
            "Staff",
            "Readers",
            "Money",
            "Payments",
            "Office"
        ];
        bytes32 next;
        for (uint256 i; i < modules.length; ++i) {
            (module, next) = _deployModule(_artifact(string.concat("Firm", modules[i])), next);
        }
    }

    function _deployModule(bytes memory code, bytes32 next)
        internal
        returns (address module, bytes32 hash)
    {
        hash = keccak256(code = bytes.concat(code, next));
        assembly {
            module := create2(0, add(code, 32), mload(code), 0)
        }
    }

    function _artifact(string memory name) internal view virtual returns (bytes memory) {
        return vm.parseBytes(vm.readFile(string.concat("artifacts/", name, ".bin")));
    }

    function _found(address predecessor) internal {
        bytes memory code = _artifact("Proxy");
        vm.prank(BOSS);
        firm = Firm(appRegistry.create(code, _founding(predecessor), 0));
        vm.prank(BOSS);
        executor.setSponsorship(address(firm), true);
        signers = [BOSS_KEY, 0];
    }

    function _founding(address predecessor) internal view returns (bytes memory) {
        bytes memory own = abi.encode(Rates(2_200, 500, 620, 400), 2027, this, predecessor);
        return abi.encode(decryption, names, bytes32("payroll"), bytes.concat(own, backing));
    }

    // Inputs

    /// @dev It has a real input's length and tag, and counts only for this width and sender.
    function _seal(uint256 value, uint8 limbs, address sender) internal returns (bytes memory) {
        return _sealFor(address(firm), value, limbs, sender);
    }

    function _sealFor(address app, uint256 value, uint8 limbs, address sender)
        internal
        returns (bytes memory input)
    {
        input = _encrypt(value, limbs, app, sender);
        _isHonest[eint.unwrap(_handleOf(app, input, limbs, sender))] = true;
    }

    function _sealAll(bytes[] memory plain, uint8 limbs, address sender)
        internal
        returns (bytes[] memory)
    {
        for (uint256 i; i < plain.length; ++i) {
            plain[i] = _seal(uint256(bytes32(plain[i])), limbs, sender);
        }
        return plain;
    }

    function _handleOf(address app, bytes memory input, uint8 limbs, address sender)
        internal
        view
        returns (eint)
    {
        uint256 context = uint256(uint160(sender)) << 8 | limbs;
        bytes32 hash =
            keccak256(abi.encode(block.chainid, firstExecutor, app, 0, keccak256(input), context));
        return eint.wrap(bytes25(hash) | bytes32(uint256(limbs) << 48 | 255));
    }

    function _apply(Step memory step) internal view virtual override returns (int256) {
        bool isAlone = step.op == Op.Input && !Tables.isInTable(step.result);
        return isAlone && !_isHonest[step.result] ? int256(0) : super._apply(step);
    }

    // Approvals

    /// @dev One approval of these steps. Returns the calldata that takes each, and the approval's id.
    function _approve(bytes[] memory calls) internal returns (bytes[] memory steps, bytes32 id) {
        // A tree that leans to one side: each leaf is paired with the root of all before it.
        bytes32[] memory leaves = new bytes32[](calls.length);
        bytes32[] memory roots = new bytes32[](calls.length);
        for (uint256 i; i < calls.length; ++i) {
            bytes32 leaf = leaves[i] = keccak256(
                abi.encode(i, keccak256(abi.encode(keccak256(calls[i]))))
            );
            bytes32 left = i == 0 ? leaf : roots[i - 1];
            roots[i] = i == 0
                ? leaf
                : keccak256(left < leaf ? abi.encode(left, leaf) : abi.encode(leaf, left));
        }
        Approvals.Approval memory approval = Approvals.Approval(
            roots[calls.length - 1],
            firm.summary().termsVersion,
            uint64(block.timestamp + 1 days + ++_serial)
        );
        id = keccak256("PayrollApproval(bytes32 steps,uint64 termsVersion,uint64 expiresAt)");
        id = _digest(address(firm), keccak256(abi.encode(id, approval)));
        steps = new bytes[](calls.length);
        for (uint32 i; i < calls.length; ++i) {
            Approvals.Step memory step =
                Approvals.Step(i, _proofOf(leaves, roots, i), _one(calls[i]));
            steps[i] = abi.encodeCall(Approvals.execute, (approval, _signBoth(signers, id), step));
        }
    }

    function _proofOf(bytes32[] memory leaves, bytes32[] memory roots, uint256 i)
        private
        pure
        returns (bytes32[] memory)
    {
        bytes memory proof = i == 0 ? bytes("") : abi.encode(roots[i - 1]);
        while (++i < leaves.length) proof = bytes.concat(proof, leaves[i]);
        return Trace.words(proof);
    }

    function _signBoth(uint256[2] memory keys, bytes32 digest)
        internal
        pure
        returns (bytes[2] memory both)
    {
        for (uint256 i; i < 2; ++i) {
            if (keys[i] != 0) both[i] = _sign(keys[i], digest);
        }
    }

    function _approved(bytes memory call) internal returns (bytes memory) {
        (bytes[] memory steps,) = _approve(_one(call));
        return steps[0];
    }

    function _do(bytes memory call) internal {
        _send(_approved(call));
    }

    function _send(bytes memory data) internal {
        (bool succeeded, bytes memory reason) = address(firm).call(data);
        assembly {
            if iszero(succeeded) { revert(add(reason, 32), mload(reason)) }
        }
    }

    function _try(bytes memory data) internal returns (bool succeeded) {
        (succeeded,) = address(firm).call(data);
    }

    /// @dev An approved call that reverts.
    function _refuse(bytes memory call, bytes4 refusal) internal {
        _fails(address(this), _approved(call), refusal);
    }

    function _fails(address sender, bytes memory data, bytes4 refusal) internal {
        vm.prank(sender);
        (bool succeeded, bytes memory reason) = address(firm).call(data);
        vm.assertFalse(succeeded);
        vm.assertEq(bytes32(bytes4(reason)), bytes32(refusal));
    }

    function _relayed(address signer, uint256 key, bytes memory call)
        internal
        view
        returns (bytes memory)
    {
        bytes32 message =
            keccak256("PayrollCall(address signer,bytes call,uint256 nonce,uint64 expiresAt)");
        uint64 expiresAt = uint64(block.timestamp + 1 hours);
        message = keccak256(
            abi.encode(message, signer, keccak256(call), firm.nonceOf(signer), expiresAt)
        );
        bytes memory signature = _sign(key, _digest(address(firm), message));
        return abi.encodeCall(Approvals.relay, (signer, call, expiresAt, signature));
    }

    function _handover(Officers memory next, uint256[2] memory keys)
        internal
        view
        returns (bytes memory)
    {
        bytes[2] memory consents;
        for (uint256 i; i < 2 && keys[i] != 0; ++i) {
            bytes32 message = keccak256(
                "PayrollOffice(address employer,address approver,address reader,uint64 termsVersion)"
            );
            address reader = i == 0 ? next.reader : address(0);
            message = keccak256(
                abi.encode(
                    message, next.employer, next.approver, reader, firm.summary().termsVersion
                )
            );
            consents[i] = _sign(keys[i], _digest(address(firm), message));
        }
        return abi.encodeCall(Offices.setOfficers, (next, consents));
    }

    function _consentToRead(uint256 key, address account, address owner)
        internal
        view
        returns (bytes memory)
    {
        bytes32 message = keccak256("PayrollReader(address account,address owner)");
        return _sign(key, _digest(address(firm), keccak256(abi.encode(message, account, owner))));
    }

    // Staff

    function _terms(address account, bytes memory salary, bytes memory limit)
        internal
        pure
        returns (Staffing.Terms[] memory terms)
    {
        terms = new Staffing.Terms[](1);
        terms[0] = Staffing.Terms(account, salary, limit);
    }

    function _term(address account, uint256 cents) internal returns (bytes memory) {
        return _seal(cents, 4, Bindings.terms(account));
    }

    function _hiring(address account, uint256 salary, uint256 limit)
        internal
        returns (bytes memory)
    {
        bytes memory credit = limit == 0 ? bytes("") : _term(account, limit);
        return abi.encodeCall(Staffing.hire, (_terms(account, _term(account, salary), credit), 0));
    }

    function _hire(address account, uint256 salary, uint256 limit) internal {
        _do(_hiring(account, salary, limit));
    }

    function _dismissal(address account) internal pure returns (bytes memory) {
        return abi.encodeCall(Staffing.dismiss, (_only(account)));
    }

    function _newLimit(uint256 cents) internal returns (bytes memory) {
        return abi.encodeCall(Staffing.setTerms, (_terms(ANN, "", _term(ANN, cents))));
    }

    /// @dev Proves first that Ann's new salary covers `share` of the debt's limit, or of the present one.
    function _setSalary(uint256 cents, uint16 share) internal {
        Coverage.CoverProof memory proof;
        proof.pay = _term(ANN, cents);
        if (share != 0) {
            _prove(_future(proof, Bindings.terms(ANN), Cover(share, _netRate())), proof);
        }
        _do(abi.encodeCall(Staffing.setTerms, (_terms(ANN, proof.pay, ""))));
    }

    function _setRates(uint16 federal, uint16 state, uint16 social, uint16 retirement) internal {
        _do(abi.encodeCall(Founding.setRates, (Rates(federal, state, social, retirement))));
    }

    function _startYear(uint16 year) internal {
        _fund();
        _do(abi.encodeCall(Founding.startYear, (year)));
    }

    function _netRate() internal view returns (uint16) {
        Rates memory rates = firm.summary().rates;
        return 10_000 - rates.federal - rates.state - rates.social - rates.retirement;
    }

    function _ann() internal view returns (Worker memory worker) {
        (worker,) = firm.workerOf(ANN);
    }

    // Payments

    /// @dev A period of one day, counted from 2027-01-01.
    function _day(uint256 number) internal pure returns (Period memory) {
        return _days(number, number);
    }

    function _days(uint256 first, uint256 last) internal pure returns (Period memory) {
        return Period(uint16(NEW_YEAR + first), uint16(NEW_YEAR + last), 0);
    }

    function _bonus(address account, uint256 cents) internal pure returns (Pay memory pay) {
        (pay.account, pay.cents) = (account, new uint256[](1));
        pay.cents[0] = cents;
    }

    function _items(address account, uint32[8] memory cents, int256 bonus)
        internal
        pure
        returns (Pay memory pay)
    {
        (pay.account, pay.cents) = (account, new uint256[](9));
        for (uint256 i; i < 9; ++i) {
            pay.cents[i] = i < 8 ? cents[i] : uint256(bonus + 2 ** 31);
        }
    }

    /// @dev Takes an itemised net out of the batch's proof, as a client does for a worker with credit.
    function _withOwnNet(Period memory period, Pay memory pay) internal returns (Pay memory) {
        (pay.net, pay.cents[0]) = (_seal(pay.cents[0], 4, Bindings.pay(period, pay.account)), 0);
        return pay;
    }

    function _sealBatch(Witness[] memory amounts, address sender) internal returns (bytes memory) {
        (uint256[] memory values, uint8[] memory widths) =
            (new uint256[](amounts.length), new uint8[](amounts.length));
        for (uint256 i; i < amounts.length; ++i) {
            (values[i], widths[i]) = (amounts[i].value, amounts[i].limbs);
        }
        return _encryptBatch(values, widths, address(firm), sender, !spoilsProofs);
    }

    function _batch(Period memory period, Pay[] memory pays, Witness[] memory witnesses)
        internal
        returns (Payments.Batch memory batch)
    {
        uint256 each = pays[0].cents.length;
        (batch.period, batch.isItemised) = (period, each != 1);
        batch.accounts = new address[](pays.length);
        Witness[] memory amounts = new Witness[](pays.length * each + witnesses.length);
        for (uint256 i; i < pays.length; ++i) {
            batch.accounts[i] = pays[i].account;
            for (uint256 j; j < each; ++j) {
                amounts[i * each + j] = Witness(pays[i].cents[j], 4);
            }
            if (pays[i].net.length != 0) {
                if (batch.nets.length == 0) batch.nets = new bytes[](pays.length);
                batch.nets[i] = pays[i].net;
            }
            if (pays[i].note.length != 0) {
                if (batch.notes.length == 0) batch.notes = new bytes[](pays.length);
                batch.notes[i] = pays[i].note;
            }
        }
        for (uint256 i; i < witnesses.length; ++i) {
            amounts[pays.length * each + i] = witnesses[i];
        }
        bytes32 accounts = keccak256(abi.encodePacked(batch.accounts));
        bytes32 sender = keccak256(abi.encode(Bindings.key(period), accounts));
        batch.inputs = _sealBatch(amounts, address(uint160(uint256(sender))));
    }

    function _batch(Period memory period, Pay memory pay) internal returns (Payments.Batch memory) {
        Pay[] memory pays = new Pay[](1);
        pays[0] = pay;
        return _batch(period, pays, new Witness[](0));
    }

    function _paying(Payments.Batch memory batch) internal pure returns (bytes memory) {
        return abi.encodeCall(Payments.pay, (batch));
    }

    function _paying(Period memory period, Pay[] memory pays) internal returns (bytes memory) {
        return _paying(_batch(period, pays, new Witness[](0)));
    }

    function _paying(Period memory period, Pay memory pay) internal returns (bytes memory) {
        return _paying(_batch(period, pay));
    }

    /// @dev Pays a salary, and holds its run.
    function _hold(uint256 day, address account) internal {
        Payments.Batch memory batch = _batch(_day(day), _bonus(account, 0));
        batch.isHeld = true;
        _do(_paying(batch));
        _remember(account);
    }

    function _releaseHolds() internal {
        uint64 version = firm.dues().version;
        vm.prank(BOSS);
        firm.release(version);
    }

    /// @dev The payslip is empty if the worker was skipped.
    function _pay(Period memory period, Pay memory pay)
        internal
        virtual
        returns (eint[] memory slip)
    {
        _evaluate();
        _do(_paying(period, pay));
        if (_event(Bookkeeping.Posted.selector).length == 0) return slip;
        _remember(pay.account);
        return _posting(pay.account).payslip;
    }

    function _pay(uint256 day, address account, uint256 bonus) internal returns (eint[] memory) {
        return _pay(_day(day), _bonus(account, bonus));
    }

    /// @dev A worker's latest.
    function _posting(address account) internal view returns (Posting memory) {
        (, Posting[] memory postings,,) = firm.postingsOf(account, 0, type(uint256).max, 1);
        return postings[postings.length - 1];
    }

    function _remember(address account) internal {
        bytes25 start = bytes25(eint.unwrap(_posting(account).inputs[0]));
        lastPayment = abi.encode(Payment(account, _one(abi.encodePacked(start)), ""));
    }

    function _last() internal view returns (Payment memory) {
        return abi.decode(lastPayment, (Payment));
    }

    /// @dev One that names nothing but its worker.
    function _of(address account) internal pure returns (Payment memory payment) {
        payment.account = account;
    }

    function _reverse(uint16 index, Payment memory payment) internal returns (eint[] memory) {
        _do(abi.encodeCall(Reversals.reverse, (index, payment)));
        return _posting(payment.account).payslip;
    }

    /// @dev Pays Ann her salary, and gives her net.
    function _netOf(uint256 day) internal returns (int256) {
        return _open(_pay(day, ANN, 0)[NET], ANN);
    }

    function _balance(address account) internal returns (int256) {
        eint[] memory sums = firm.sumsOf(account, 0);
        return sums.length == 0 ? int256(0) : _open(sums[0], account);
    }

    // The treasury

    function _treasury() internal returns (int256) {
        return _open(firm.summary().treasury, firmsReader);
    }

    function _newKey() internal returns (bytes32) {
        return keccak256(abi.encode(++_serial));
    }

    function _depositing(bytes32 key, uint256 cents, bool isWhole) internal returns (bytes memory) {
        return
            abi.encodeCall(Treasury.deposit, (key, _seal(cents, 6, Bindings.deposit(key)), isWhole));
    }

    function _alone(uint256 free) internal pure returns (Witness[] memory list) {
        list = new Witness[](1);
        list[0] = Witness(free, 8);
    }

    function _requesting(Witness[] memory witnesses) internal returns (bytes memory) {
        bytes memory inputs = _sealBatch(witnesses, Bindings.firm());
        return abi.encodeCall(Fundings.requestFunding, (firm.summary().treasury, inputs, false, 0));
    }

    function _requestFunding(Witness[] memory witnesses) internal virtual returns (eint[] memory) {
        bytes memory inputs = _sealBatch(witnesses, Bindings.firm());
        return firm.requestFunding(firm.summary().treasury, inputs, false, 0);
    }

    function _requestFunding(uint256 free) internal returns (eint[] memory) {
        return _requestFunding(_alone(free));
    }

    /// @dev With the key nodes' word on each check, whatever its value.
    function _finalizing(eint[] memory checks) internal returns (bytes memory) {
        bytes[] memory signatures = new bytes[](checks.length);
        for (uint256 i; i < checks.length; ++i) {
            signatures[i] = _attest(checks[i]);
        }
        return abi.encodeCall(Fundings.finalizeFunding, (checks, signatures));
    }

    /// @dev Funds all that is due, and gives the micro-dollars that had to be deposited for that.
    function _fund() internal virtual returns (int256 deposited) {
        int256 held = _treasury();
        if (held < 0) {
            _do(_depositing(_newKey(), uint256(deposited = (9_999 - held) / 10_000), false));
        }
        _send(_finalizing(_requestFunding(uint256(held + (deposited *= 10_000)))));
    }

    // Credit

    /// @dev A claim about Ann's salary and limit.
    function _present(uint16 share, uint16 netRate) internal view returns (Claim memory) {
        (Worker memory ann, eint salary) = firm.workerOf(ANN);
        return Claim(salary, ann.limit, Cover(share, netRate));
    }

    /// @dev The same for an input that the firm has not seen yet. Making its handle lets the test open it.
    function _future(Coverage.CoverProof memory proof, address sender, Cover memory cover)
        internal
        returns (Claim memory)
    {
        Worker memory ann = _ann();
        vm.prank(address(firm));
        eint pay = eint.wrap(executor.input(proof.pay, sender, 4));
        return Claim(pay, ann.advances == 0 ? ann.limit : ann.drawnUnder, cover);
    }

    function _coverLimit() internal {
        Claim memory claim = _present(10_000, _netRate());
        if (firm.shareCovered(claim.pay, claim.limit, _netRate()) < 10_000) {
            _prove(claim, _blank());
        }
    }

    function _blank() internal pure returns (Coverage.CoverProof memory proof) {}

    function _prove(Claim memory claim, Coverage.CoverProof memory proof) internal {
        eint check = _claim(address(this), claim, proof, uint256(_slackOf(claim)));
        firm.confirmCover(check, _attest(check));
    }

    function _slackOf(Claim memory claim) internal returns (int256) {
        return _valueOf(claim.pay) * int32(uint32(claim.cover.netRate)) - _valueOf(claim.limit)
            * int32(uint32(claim.cover.share));
    }

    function _claim(
        address sender,
        Claim memory claim,
        Coverage.CoverProof memory proof,
        uint256 slack
    ) internal returns (eint) {
        int256[8] memory limbs = _times(_bytesOf(uint256(_valueOf(claim.pay))), claim.cover.netRate);
        int256[8] memory owed = _times(_bytesOf(uint256(_valueOf(claim.limit))), claim.cover.share);
        for (uint256 i; i < limbs.length; ++i) {
            limbs[i] -= owed[i] + _bytesOf(slack)[i];
        }
        address prover = sender == ANN ? Bindings.worker(ANN) : Bindings.firm();
        proof.carries = _sealAll(_carries(limbs, 6, 2), 5, prover);
        proof.slack = _seal(slack, 6, prover);
        vm.prank(sender);
        return firm.claimCover(ANN, claim, proof);
    }

    function _request(uint256 draw, uint256 remainder)
        internal
        returns (Credit.AdvanceRequest memory request)
    {
        (request.account, request.idempotencyKey) = (ANN, _newKey());
        (request.creditVersion, request.headroom) = firm.creditOf(ANN);
        request.draw = _seal(draw, 4, Bindings.worker(ANN));
        request.remainder = _seal(remainder, 4, Bindings.worker(ANN));
    }

    function _ask(Credit.AdvanceRequest memory request) internal returns (eint) {
        _coverLimit();
        vm.prank(ANN);
        return firm.requestAdvance(request);
    }

    function _settle(eint check) internal {
        firm.settleAdvance(check, _attest(check));
    }

    function _advance(uint256 draw, uint256 remainder) internal {
        _settle(_ask(_request(draw, remainder)));
    }

    function _assertUnsettled(eint check, bytes4 refusal) internal {
        _fails(OUTSIDER, abi.encodeCall(Credit.settleAdvance, (check, _attest(check))), refusal);
    }

    function _assertCannotDraw(bytes4 refusal) internal {
        _fails(ANN, abi.encodeCall(Credit.requestAdvance, (_request(0, 0))), refusal);
    }

    function _headroom() internal returns (int256) {
        (, eint headroom) = firm.creditOf(ANN);
        return _open(headroom, ANN);
    }

    /// @dev What later pays have yet to take from Ann, or all of her debt once she is dismissed.
    function _leftToRepay() internal returns (int256) {
        Worker memory ann = _ann();
        if (ann.advances == 0) return 0;
        return _open(ann.owed, ann.reader) / 10_000
            * int32(ann.isEmployed ? uint32(ann.shareOwed) : 10_000);
    }

    // Small things

    function _runOf(uint24 number) internal view virtual returns (Run memory) {
        return firm.runOf(number);
    }

    /// @dev The data of the firm's latest such event since the last evaluation, or nothing.
    function _event(bytes32 topic) internal returns (bytes memory data) {
        (Vm.Log[] memory logs,) = _evaluate();
        for (uint256 i; i < logs.length; ++i) {
            if (logs[i].topics[0] == topic) data = logs[i].data;
        }
    }

    /// @dev The latest since the last evaluation.
    function _latestTable() internal returns (TableEvent memory ran) {
        Vm.Log memory log;
        log.data = _event(TableRuns.TableRan.selector);
        return TableTrace.decode(log);
    }

    function _assertGrantedAsOneList(eint[] memory list, address reader) internal view {
        vm.assertEq(
            executor.appThatGranted(reader, Trace.words(abi.encodePacked(list))), address(firm)
        );
    }

    function _only(address account) internal pure returns (address[] memory list) {
        list = new address[](1);
        list[0] = account;
    }

    function _one(bytes memory item) internal pure returns (bytes[] memory list) {
        list = new bytes[](1);
        list[0] = item;
    }
}
