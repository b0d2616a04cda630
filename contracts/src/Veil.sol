// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry, IDecryption, IExecutor} from "./lib/Interfaces.sol";
// Passed on, so that a contract imports all that it needs from this file.
// forge-lint: disable-next-line(unused-import)
import {Program, Programs, Term} from "./lib/Programs.sol";
import {Header, Table, Tables} from "./lib/Tables.sol";

/// @notice An encrypted, exact, signed integer. What a contract holds is a handle: the name of a
/// ciphertext that the operators compute off the ledger.
type eint is bytes32;

/// @notice What a table came to.
struct Results {
    bytes23 id;
    bytes shapes;
}

using Veil for eint global;
using Veil for Results global;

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

    // Tables. `Drafts` builds one.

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
        // forge-lint: disable-next-line(unsafe-typecast)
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
