// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Header, Table, Tables} from "./lib/Tables.sol";

/// @notice An encrypted, exact, signed integer. What a contract holds is a handle: the name of a
/// ciphertext that the operators compute off the ledger.
type eint is bytes32;

/// @notice A value inside a `Program`. It means nothing outside the program that made it.
type Term is uint256;

/// @notice Up to 256 operations that run in one call, for far less gas than one by one.
struct Program {
    bytes code;
    /// @dev Like the results, handles packed end to end.
    bytes operands;
    bytes[] inputs;
    uint256 operations;
    bytes results;
}

/// @notice What a table came to.
struct Results {
    bytes23 id;
    bytes shapes;
}

using Veil for eint global;
using Veil for Results global;
using Programs for Program global;

/// @notice The part of the Executor that the library calls.
interface IExecutor {
    function run(
        bytes calldata code,
        bytes calldata operands,
        bytes[] calldata inputs,
        bool isSponsored
    ) external returns (bytes memory);
    function runTable(Table calldata table, bool isSponsored)
        external
        returns (bytes23 id, bytes memory shapes);
    function shareTables(address account) external;
    function keptOf(bytes23 id, uint8 row, uint8 first, uint8 count)
        external
        view
        returns (eint[] memory);
    function recallRows(Header calldata header, eint[] calldata handles) external;
    function hasKept(address app, bytes32 name) external view returns (bool);
    function input(bytes calldata data, address sender, uint8 limbs) external returns (bytes32);
    function constantOf(uint64 value) external returns (bytes32);
    function add(bytes32 a, bytes32 b) external returns (bytes32);
    function sub(bytes32 a, bytes32 b) external returns (bytes32);
    function neg(bytes32 a) external returns (bytes32);
    function mul(bytes32 a, uint16 k) external returns (bytes32);
    function fold(bytes32 a) external returns (bytes32);
    function markAwaited(bytes32 a) external;
    function keep(bytes32 name, eint[] calldata handles) external;
    function recall(bytes32 name, eint[] calldata handles) external;
    function nameSponsor(address sponsor) external;
    function allowReadForever(eint[] calldata handles, address reader) external;
    function allow(bytes32 handle, address account) external;
    function allowRead(bytes32 handle, address account) external;
    function allowTransient(bytes32 handle, address account) external;
    function revoke(bytes32 handle, address account) external;
    function makePublic(bytes32 handle) external;
    function canUse(bytes32 handle, address account) external view returns (bool);
    function isPublic(bytes32 handle) external view returns (bool);
}

/// @notice The part of the Decryption contract that the library calls.
interface IDecryption {
    function executor() external view returns (address);
    function hasTables() external view returns (bool);
    function checkSignatures(bytes32 handle, int256 value, bytes calldata signatures) external view;
}

/// @notice The part of the AppRegistry that the library calls.
interface IAppRegistry {
    function decryption() external view returns (address);
    function originOf(address app) external view returns (address creator, bytes32 codeHash);
}

/// @title Computing on encrypted integers
/// @notice Call `Veil.connect` in your constructor, and keep three rules in mind.
///
/// A result is yours only until the transaction ends. Call `allowThis` on whatever you store.
///
/// Nothing wraps or rounds. Instead every value has a public width (1 to 8 limbs of 8 bits) and a
/// public bound on each limb, and an operation reverts if it would pass 8 limbs or a bound of 2^42.
/// Bounds only grow, so restart long-lived sums, and check `bound` of a handle from a stranger.
///
/// Whoever opens a sum sees the sum of each limb, which can give away the very numbers that were
/// added. `fold` or `normalize` it before you show it to anyone who must not know those.
library Veil {
    /// @custom:storage-location erc7201:veilpay.network
    struct Network {
        IExecutor executor;
        /// @dev False only in a proxy that earlier code connected, which has yet to move on.
        bool isSettled;
        bool hasFirst;
        IDecryption decryption;
        /// @dev On an upgraded network, the executor that this contract has left or passed over.
        IExecutor first;
    }

    bytes32 private constant NETWORK_SLOT =
        keccak256(abi.encode(uint256(keccak256("veilpay.network")) - 1)) & ~bytes32(uint256(0xff));

    error WrongCarryCount(uint256 needed);
    /// @notice The input was encrypted in another width than the contract takes.
    error WrongWidth(uint8 made, uint8 taken);
    /// @notice The input is damaged, is of the first release's format, or was made for another
    /// network, contract or sender.
    error ForeignInput();
    /// @notice The network began without tables, and its release of them is not complete: too few
    /// operators run the new program.
    error NoSecondExecutor();

    /// @notice Joins a network. One address is enough, on any chain.
    /// @param decryption The Decryption contract that the network file names.
    function connect(address decryption) internal {
        Network storage network = _network();
        network.decryption = IDecryption(decryption);
        network.executor = IExecutor(IDecryption(decryption).executor());
        network.isSettled = true;
    }

    /// @notice The same for a contract that runs tables. A network that began without them has a
    /// second executor for that, whose contracts cannot exchange values with those of the first.
    function connectForTables(address decryption) internal {
        connect(decryption);
        (bool hasTables,) = decryption.staticcall(abi.encodeCall(IDecryption.hasTables, ()));
        if (!hasTables) _moveOn(_network());
    }

    /// @notice Who is having the app registry create this contract. Call it only in a constructor,
    /// where `msg.sender` is the registry. It reverts if an account deploys the contract directly.
    function creator() internal view returns (address account) {
        (account,) = IAppRegistry(msg.sender).originOf(address(this));
    }

    /// @notice Has `sponsor`'s quota pay for this contract's operations, once `sponsor` agrees.
    /// Until then the contract's own quota pays. What no quota covers is computed, but later.
    function nameSponsor(address sponsor) internal {
        _runner().nameSponsor(sponsor);
    }

    // Making values

    /// @notice Takes in an unsigned number below 256^limbs that `msg.sender` encrypted for this
    /// contract. Its bound is 255.
    /// @dev An input that was made for another contract, sender or width reverts. But the operators
    /// check its proof, not the ledger: a cheat's input does not revert, and its value is zero.
    function fromExternal(bytes calldata input, uint8 limbs) internal returns (eint) {
        return fromExternal(input, limbs, msg.sender);
    }

    /// @notice The same for a call that is relayed. `sender` must have signed it, or anyone could hand
    /// in another's input.
    function fromExternal(bytes calldata input, uint8 limbs, address sender)
        internal
        returns (eint)
    {
        _checkInput(input, sender, limbs);
        return eint.wrap(_runner().input(input, sender, limbs));
    }

    /// @notice A public constant, in a form that can meet encrypted values.
    function asEint(uint64 value) internal returns (eint) {
        return eint.wrap(_runner().constantOf(value));
    }

    // Computing. An operand that was never assigned counts as zero.

    /// @notice `a + b`. The bounds add.
    function add(eint a, eint b) internal returns (eint) {
        return eint.wrap(_runner().add(_operand(a), _operand(b)));
    }

    /// @notice `a - b`, which may be negative. The bounds add.
    function sub(eint a, eint b) internal returns (eint) {
        return eint.wrap(_runner().sub(_operand(a), _operand(b)));
    }

    /// @notice `-a`.
    function neg(eint a) internal returns (eint) {
        return eint.wrap(_runner().neg(_operand(a)));
    }

    /// @notice `a * k` for a public `k`. The bound is multiplied by the sum of k's two bytes, and a
    /// `k` of 256 or more adds a limb.
    function mul(eint a, uint16 k) internal returns (eint) {
        return eint.wrap(_runner().mul(_operand(a), k));
    }

    // Showing a sum without its parts

    /// @notice The same value in one limb, so that opening it shows the value and nothing more.
    /// @dev The bound becomes that of the whole value, which must still be at most 2^42. That
    /// allows 1,024 inputs of four limbs. For anything larger there is `normalize`.
    function fold(eint a) internal returns (eint) {
        return eint.wrap(_runner().fold(_operand(a)));
    }

    /// @notice The same value with a byte in every limb but the last, so that opening it shows
    /// the value and nothing more. The sender, who must be able to read `a`, supplies its carries.
    /// @dev No carries can change the value. But those of another handle hide nothing, so have the
    /// sender name the handle that they were made for.
    /// @param carries From the SDK's `encryptCarries`: digits in base 255, most significant first.
    /// Limb i of each belongs to the carry out of limb i of `a`.
    function normalize(eint a, bytes[] calldata carries) internal returns (eint) {
        require(carries.length == carryInputs(a), WrongCarryCount(carryInputs(a)));
        if (carries.length == 0) return a;
        Program memory p;
        return p.runFor(p.normalize(p.load(a), width(a), carries));
    }

    /// @notice How many inputs `normalize` takes. It follows from the bound, which is public.
    /// @dev A fifth would overflow the result's bound. Four carry limbs of up to 2^38.
    function carryInputs(eint a) internal pure returns (uint256 count) {
        if (width(a) <= 1) return 0;
        count = 1;
        while (count < 4 && 127 * 255 ** count < bound(a)) ++count;
    }

    // Comparing

    /// @notice Has it checked that `value` is at least zero, as in `limit.sub(amount)`. The sender,
    /// who must know the value, shows it again as an input, which is proved to be unsigned.
    /// @dev Publish `check`, and go on once `checkSignatures` finds it zero. An honest check shows
    /// nothing else. A false one shows the value, so take a witness only from somebody who may show
    /// it, and have the sender name the handles that the witness was made for.
    /// @param witness With the carries, from the SDK's `encryptWitness`.
    /// @return check Zero only if the value is from 0 to 2^64 - 1.
    /// @return copy The value, once the check is zero. Its bound is 255 again.
    function checkNotNegative(eint value, bytes calldata witness, bytes[] calldata carries)
        internal
        returns (eint check, eint copy)
    {
        return checkNotNegative(value, witness, carries, msg.sender);
    }

    /// @notice The same for a call that `sender` has signed.
    function checkNotNegative(
        eint value,
        bytes calldata witness,
        bytes[] calldata carries,
        address sender
    ) internal returns (eint check, eint copy) {
        copy = fromExternal(witness, 8, sender);
        check = sub(value, copy);
        // More do no harm, so the sender need not know the bound exactly.
        require(carries.length >= carryInputs(check), WrongCarryCount(carryInputs(check)));
        Program memory p;
        Term normal = p.normalize(p.load(check), 8, carries);
        p.bindSenders(sender);
        check = p.runFor(normal);
    }

    // Tables. `TableProgram` builds one.

    /// @notice Runs one program on many rows, on the sponsor's quota if that covers it. The steps that
    /// it keeps are this contract's for ever, with no `allowThis`.
    function runTable(Table memory table) internal returns (Results memory) {
        return runTable(table, true);
    }

    /// @param isSponsored As for a program.
    function runTable(Table memory table, bool isSponsored) internal returns (Results memory it) {
        (it.id, it.shapes) = _runner().runTable(table, isSponsored);
    }

    /// @notice What a step came to in a row. The steps that run once are in the row `Tables.FOOTER`.
    function valueAt(Results memory results, uint8 row, uint8 step) internal pure returns (eint) {
        return eint.wrap(Tables.handle(results.id, results.shapes, row, step));
    }

    /// @notice Lets `account` use and grant the kept steps of all this contract's tables, for ever.
    function shareTables(address account) internal {
        _runner().shareTables(account);
    }

    /// @notice An earlier table's kept steps and checks, in their order: those of `row`, and the footer's.
    function keptOf(bytes23 id, uint8 row) internal view returns (eint[] memory) {
        return keptOf(id, row, 0, type(uint8).max);
    }

    /// @notice At most `count` of them, from position `first`. Every eight take a slot to read.
    function keptOf(bytes23 id, uint8 row, uint8 first, uint8 count)
        internal
        view
        returns (eint[] memory)
    {
        return _executor().keptOf(id, row, first, count);
    }

    /// @notice Lets this contract use values of its own table that it granted but did not keep, until
    /// the transaction ends. A client finds the header in the table's event.
    function recallRows(Header memory header, eint[] memory values) internal {
        _runner().recallRows(header, values);
    }

    // Scheduling

    /// @notice Tells the operators that somebody waits for `value`, so that they compute it first.
    function markAwaited(eint value) internal returns (eint) {
        _runner().markAwaited(eint.unwrap(value));
        return value;
    }

    // Keeping a list. It takes two slots that are used again, where `allowThis` takes a new one each.

    /// @notice Lets this contract `recall` these values, and no longer what it last kept as `name`.
    /// They must be results of one program, or one operation, in this transaction.
    function keep(bytes32 name, eint[] memory values) internal {
        _runner().keep(name, values);
    }

    /// @notice Lets this contract use the list that it kept as `name`, until the transaction ends.
    function recall(bytes32 name, eint[] memory values) internal {
        _keeperOf(name).recall(name, values);
    }

    // Granting. Each returns its value, so that calls chain: `x.allowThis().allowRead(owner)`.

    /// @notice Lets this contract use `value` in later transactions.
    function allowThis(eint value) internal returns (eint) {
        return allow(value, address(this));
    }

    /// @notice Lets `account` decrypt `value`, compute on it and grant it. Meant for contracts:
    /// the account can grant itself anew, so revoking this may take nothing away.
    function allow(eint value, address account) internal returns (eint) {
        _runner().allow(eint.unwrap(value), account);
        return value;
    }

    /// @notice Lets `reader` decrypt `value`, and nobody can ever revoke that. Meant for a person's
    /// own values.
    function allowReadForever(eint value, address reader) internal returns (eint) {
        allowReadForever(listOf(value), reader);
        return value;
    }

    /// @notice The same for 1 to 32 values, at the price of one.
    function allowReadForever(eint[] memory values, address reader) internal {
        _runner().allowReadForever(values, reader);
    }

    /// @notice Lets `account` decrypt `value` until this contract revokes that, and nothing else.
    function allowRead(eint value, address account) internal returns (eint) {
        _runner().allowRead(eint.unwrap(value), account);
        return value;
    }

    /// @notice Lets `account` compute on `value` and grant it until this transaction ends. That is
    /// long enough to grant itself for good, so it takes as much trust as `allow`.
    function allowTransient(eint value, address account) internal returns (eint) {
        _runner().allowTransient(eint.unwrap(value), account);
        return value;
    }

    /// @notice Withdraws what this contract granted `account`. Grants by others stand.
    function revoke(eint value, address account) internal returns (eint) {
        _runner().revoke(eint.unwrap(value), account);
        if (_network().hasFirst) _network().first.revoke(eint.unwrap(value), account);
        return value;
    }

    /// @notice Lets anyone decrypt `value`, for ever.
    function makePubliclyDecryptable(eint value) internal returns (eint) {
        _runner().makePublic(eint.unwrap(value));
        return value;
    }

    // Checking

    /// @notice Whether the caller may compute on `value`. Require it of every handle that you take
    /// as an argument, or a stranger can have you work on a secret that only you may use.
    function isSenderAllowed(eint value) internal view returns (bool) {
        return isAllowed(value, msg.sender);
    }

    /// @notice Whether `account` may compute on `value`. A grant by `allowRead` does not count.
    function isAllowed(eint value, address account) internal view returns (bool) {
        return _executor().canUse(eint.unwrap(value), account);
    }

    function isPubliclyDecryptable(eint value) internal view returns (bool) {
        return _executor().isPublic(eint.unwrap(value));
    }

    /// @notice Reverts unless a threshold of key nodes signed that `value` decrypts to `plaintext`.
    /// @dev The signatures stay valid for ever. Acting on them only once is up to you.
    function checkSignatures(eint value, int256 plaintext, bytes calldata signatures)
        internal
        view
    {
        _network().decryption.checkSignatures(eint.unwrap(value), plaintext, signatures);
    }

    function isInitialized(eint value) internal pure returns (bool) {
        return eint.unwrap(value) != 0;
    }

    /// @notice The number of limbs in `value`.
    function width(eint value) internal pure returns (uint8) {
        return uint8(uint256(eint.unwrap(value)) >> 48) & 0x7f;
    }

    /// @notice The largest magnitude that any limb of `value` can have.
    function bound(eint value) internal pure returns (uint48) {
        return uint48(uint256(eint.unwrap(value)));
    }

    function listOf(eint value) internal pure returns (eint[] memory list) {
        list = new eint[](1);
        list[0] = value;
    }

    function _operand(eint value) private returns (bytes32) {
        return eint.unwrap(isInitialized(value) ? value : asEint(0));
    }

    // For `Programs`, firms and tokens. Other contracts have no need of these.

    /// @dev For views.
    function _executor() internal view returns (IExecutor) {
        return _network().executor;
    }

    /// @dev For all that changes something.
    function _runner() internal returns (IExecutor) {
        Network storage network = _network();
        if (!network.isSettled) _moveOn(network);
        return network.executor;
    }

    /// @dev The executor that handles and inputs name.
    function _domain() internal view returns (address) {
        Network storage network = _network();
        return address(network.hasFirst ? network.first : network.executor);
    }

    /// @dev A list that was kept in the first executor counts until another takes its name.
    function _keeperOf(bytes32 name) internal returns (IExecutor keeper) {
        keeper = _runner();
        if (_network().hasFirst && !keeper.hasKept(address(this), name)) return _network().first;
    }

    /// @dev See `Succession`.
    function _moveOn(Network storage network) private {
        address next = _ask(address(network.decryption), bytes4(keccak256("committees()")), 0);
        next = _ask(next, bytes4(keccak256("releases()")), 0);
        next = _ask(next, bytes4(keccak256("codeOf(bytes32)")), "second executor");
        network.first = network.executor;
        (network.executor, network.isSettled, network.hasFirst) = (IExecutor(next), true, true);
    }

    /// @dev In assembly, since every module of a firm has this code, and has little room.
    function _ask(address target, bytes4 selector, bytes32 argument)
        private
        view
        returns (address answer)
    {
        assembly ("memory-safe") {
            mstore(0, selector)
            mstore(4, argument)
            let succeeded := staticcall(gas(), target, 0, 36, 0, 32)
            answer := mul(mload(0), and(succeeded, eq(returndatasize(), 32)))
        }
        require(answer != address(0), NoSecondExecutor());
    }

    /// @dev The length keeps out format 1, which retired key nodes could forge. The tag, which is
    /// the last eight bytes, catches honest mistakes. docs/cipher.md has both.
    function _checkInput(bytes memory input, address sender, uint8 limbs) internal view {
        if (input.length != _inputLength(limbs)) {
            for (uint8 made = 1; made <= 8; ++made) {
                require(input.length != _inputLength(made), WrongWidth(made, limbs));
            }
            revert ForeignInput();
        }
        bytes32 body;
        uint64 tag;
        assembly ("memory-safe") {
            body := keccak256(add(input, 32), sub(mload(input), 8))
            tag := and(mload(add(input, mload(input))), 0xffffffffffffffff)
        }
        bytes32 hash =
            keccak256(abi.encode(block.chainid, _domain(), address(this), sender, limbs, body));
        require(tag == uint64(bytes8(hash)), ForeignInput());
    }

    function _inputLength(uint256 limbs) private pure returns (uint256) {
        unchecked {
            return 568 + 96 * limbs + (limbs > 4 ? 192 : limbs > 2 ? 128 : limbs > 1 ? 64 : 0);
        }
    }

    function _network() private pure returns (Network storage network) {
        bytes32 slot = NETWORK_SLOT;
        assembly ("memory-safe") {
            network.slot := slot
        }
    }
}

/// @title Building a program
/// @notice Each operation means what its namesake in `Veil` does, and gives the same handle.
///
///     Program memory p;
///     Term sum = p.add(p.load(balance), p.fromExternal(input, 4));
///     balance = p.runFor(sum).allowThis();
///
/// Building costs about as much gas as running. So to do the same to many values, build once on
/// `parameters`, and `bind` other values before each run.
/// @dev A term is one more than the two bytes by which code names a value, so that one which was
/// never assigned names nothing. The executor's `Interpreter.sol` gives the format.
library Programs {
    uint256 private constant INPUT = 0;
    uint256 private constant CONSTANT = 1;
    uint256 private constant ADD = 2;
    uint256 private constant SUB = 3;
    uint256 private constant NEG = 4;
    uint256 private constant MUL = 5;
    uint256 private constant FOLD = 6;
    uint256 private constant MARK = 7;

    // Where a `Program` has its lists.
    uint256 private constant CODE = 0;
    uint256 private constant OPERANDS = 32;
    uint256 private constant INPUTS = 64;

    bytes8 private constant STEP_SIZES = hex"1609050503050303";
    uint8 private constant VERSION = 1;
    uint256 private constant FIRST_OPERAND = 257;

    error NotParameters();
    error NotResults();

    /// @notice Brings in a value that this contract may use. One never assigned counts as zero.
    function load(Program memory p, eint value) internal pure returns (Term) {
        return value.isInitialized() ? _addOperand(p, value) : asEint(p, 0);
    }

    /// @notice Terms that get their values from `bind`.
    function parameters(Program memory p, uint256 count)
        internal
        pure
        returns (Term[] memory terms)
    {
        terms = new Term[](count);
        for (uint256 i; i < count; ++i) {
            terms[i] = _addOperand(p, eint.wrap(0));
        }
    }

    /// @param terms As `parameters` returned them.
    function bind(Program memory p, Term[] memory terms, eint[] memory values) internal pure {
        (bytes memory operands, uint256 first) = (p.operands, Term.unwrap(terms[0]) - FIRST_OPERAND);
        require(
            values.length == terms.length && first + terms.length <= operands.length / 32,
            NotParameters()
        );
        assembly ("memory-safe") {
            mcopy(add(operands, shl(5, add(first, 1))), add(values, 32), shl(5, mload(values)))
        }
    }

    /// @notice Replaces an input for the next run. They are numbered as `fromExternal` was called.
    function bindInput(Program memory p, uint256 index, bytes memory input) internal pure {
        p.inputs[index] = input;
    }

    function fromExternal(Program memory p, bytes memory input, uint8 limbs)
        internal
        view
        returns (Term)
    {
        bytes32 pointer;
        assembly ("memory-safe") {
            pointer := input
        }
        _append(p, INPUTS, pointer, 32, 1);
        return _operation(p, (INPUT << 8 | limbs) << 160 | uint160(msg.sender), 22);
    }

    /// @notice Says for whom an input was encrypted, if that is not the caller. Derive that address
    /// yourself: a caller who could name it could hand in somebody else's input.
    /// @param end `p.code.length` as it was just after that input's `fromExternal`.
    function bindSender(Program memory p, uint256 end, address sender) internal pure {
        bytes memory code = p.code;
        require(end > 22 && end <= code.length, NotParameters());
        assembly ("memory-safe") {
            let word := add(code, end)
            mstore(word, or(shl(160, shr(160, mload(word))), shr(96, shl(96, sender))))
        }
    }

    /// @notice The same for all inputs so far.
    function bindSenders(Program memory p, address sender) internal pure {
        for (uint256 position = 1; position < p.code.length;) {
            uint8 step = uint8(p.code[position]);
            position += uint8(STEP_SIZES[step]);
            if (step == INPUT) bindSender(p, position, sender);
        }
    }

    function asEint(Program memory p, uint64 value) internal pure returns (Term) {
        return _operation(p, CONSTANT << 64 | value, 9);
    }

    function add(Program memory p, Term a, Term b) internal pure returns (Term) {
        return _operation(p, ADD << 32 | _name(a) << 16 | _name(b), 5);
    }

    function sub(Program memory p, Term a, Term b) internal pure returns (Term) {
        return _operation(p, SUB << 32 | _name(a) << 16 | _name(b), 5);
    }

    function neg(Program memory p, Term a) internal pure returns (Term) {
        return _operation(p, NEG << 16 | _name(a), 3);
    }

    function mul(Program memory p, Term a, uint16 k) internal pure returns (Term) {
        return _operation(p, MUL << 32 | _name(a) << 16 | k, 5);
    }

    function fold(Program memory p, Term a) internal pure returns (Term) {
        return _operation(p, FOLD << 16 | _name(a), 3);
    }

    /// @dev A term has no shape until it has run, so the caller gives its `width`, and sees to it
    /// that there are as many `carries` as its bound needs.
    function normalize(Program memory p, Term a, uint8 width, bytes[] calldata carries)
        internal
        view
        returns (Term)
    {
        uint8 limbs = width - 1;
        // A carry may be negative and an input may not, so the leading digits come raised by 128.
        Term offset = asEint(p, uint64(0x8080808080808080 >> (64 - 8 * uint256(limbs))));
        Term carry = sub(p, fromExternal(p, carries[0], limbs), offset);
        for (uint256 i = 1; i < carries.length; ++i) {
            carry = add(p, mul(p, carry, 255), fromExternal(p, carries[i], limbs));
        }
        // 256 times the carries is added one limb up, and taken away in place.
        Term raised = add(p, a, mul(p, carry, 256));
        return sub(p, sub(p, raised, mul(p, carry, 255)), carry);
    }

    function markAwaited(Program memory p, Term a) internal pure {
        _write(p, MARK << 16 | _name(a), 3);
    }

    /// @notice Runs the program, on the sponsor's quota if that covers it.
    function run(Program memory p) internal {
        run(p, true);
    }

    // Running as best effort is off by default. Gain: a contract's users cannot spend its sponsor's
    // quota at will. Not measured. Why off: such work waits behind all that is covered. Turn on:
    // for programs that anyone can start, by passing false. See journal/programs-and-grants.md.
    /// @param isSponsored If false the program is best effort, and leaves the quota alone. That
    /// keeps a contract's users from draining it. A sponsored program that builds on the results
    /// pays for this one, though, unless it is computed and recorded by then.
    function run(Program memory p, bool isSponsored) internal {
        _checkInputs(p);
        runUnchecked(p, isSponsored);
    }

    /// @notice Runs a program whatever its inputs are. One that was made for another contract,
    /// sender or width then counts as zero, and one of format 1 may have been forged.
    function runUnchecked(Program memory p, bool isSponsored) internal {
        p.results = Veil._runner().run(p.code, p.operands, p.inputs, isSponsored);
    }

    /// @notice Runs a program that has one result of interest.
    function runFor(Program memory p, Term term) internal returns (eint) {
        run(p);
        return valueOf(p, term);
    }

    /// @notice What a term came to in the latest run.
    function valueOf(Program memory p, Term term) internal pure returns (eint value) {
        uint256 name = _name(term);
        (bytes memory list, uint256 index) =
            name < 256 ? (p.results, name) : (p.operands, name - 256);
        require(index < list.length / 32, NotResults());
        assembly ("memory-safe") {
            value := mload(add(list, shl(5, add(index, 1))))
        }
    }

    /// @notice The same for a list of results.
    function valuesOf(Program memory p, Term[] memory terms)
        internal
        pure
        returns (eint[] memory values)
    {
        values = new eint[](terms.length);
        bytes memory results = p.results;
        bool isStray;
        assembly ("memory-safe") {
            for { let offset := shl(5, mload(terms)) } offset { offset := sub(offset, 32) } {
                let term := mload(add(terms, offset))
                isStray := or(isStray, iszero(lt(sub(term, 1), shr(5, mload(results)))))
                mstore(add(values, offset), mload(add(results, shl(5, term))))
            }
        }
        require(!isStray, NotResults());
    }

    /// @dev Not in `fromExternal`, since an input and its sender may be bound later.
    function _checkInputs(Program memory p) private view {
        bytes memory code = p.code;
        for ((uint256 index, uint256 position) = (0, 1); index < p.inputs.length;) {
            uint8 step = uint8(code[position]);
            position += uint8(STEP_SIZES[step]);
            if (step != INPUT) continue;
            uint256 word;
            assembly ("memory-safe") {
                word := mload(add(code, position))
            }
            Veil._checkInput(p.inputs[index++], address(uint160(word)), uint8(word >> 160));
        }
    }

    function _name(Term term) private pure returns (uint256) {
        return uint16(Term.unwrap(term) - 1);
    }

    function _operation(Program memory p, uint256 step, uint256 size) private pure returns (Term) {
        _write(p, step, size);
        return Term.wrap(++p.operations);
    }

    /// @dev Appends the last `size` bytes of `step` to the code.
    function _write(Program memory p, uint256 step, uint256 size) private pure {
        if (p.code.length == 0) (step, size) = (uint256(VERSION) << 8 * size | step, size + 1);
        _append(p, CODE, bytes32(step << 256 - 8 * size), 1, size);
    }

    function _addOperand(Program memory p, eint value) private pure returns (Term term) {
        term = Term.wrap(FIRST_OPERAND + p.operands.length / 32);
        _append(p, OPERANDS, eint.unwrap(value), 1, 32);
    }

    /// @dev Appends `count` items, taken from the start of `word`, to one of a program's lists.
    /// Memory arrays cannot grow, so a list moves to twice the room whenever its size passes a power
    /// of two. The room has a spare word, since a whole one is written.
    function _append(Program memory p, uint256 field, bytes32 word, uint256 itemSize, uint256 count)
        private
        pure
    {
        assembly ("memory-safe") {
            let list := mload(add(p, field))
            let size := mul(mload(list), itemSize)
            let next := add(size, mul(count, itemSize))
            if gt(xor(size, next), size) {
                let moved := mload(0x40)
                mstore(0x40, add(moved, and(add(shl(1, next), 95), not(31))))
                mcopy(moved, list, add(size, 32))
                mstore(add(p, field), moved)
                list := moved
            }
            mstore(add(add(list, 32), size), word)
            mstore(list, add(mload(list), count))
        }
    }
}
