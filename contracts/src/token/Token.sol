// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry, Program, Results, Term, Veil, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Table, Tables} from "../lib/Tables.sol";
import {Releases} from "../upgrades/Releases.sol";
import {CODE_VERSION, Upgradeable} from "../upgrades/Upgradeable.sol";
import {Assets, IERC20} from "./Assets.sol";
import {Credits} from "./Credits.sol";
import {Keys} from "./Keys.sol";
import {QuotaReserve} from "./QuotaReserve.sol";

/// @dev The largest bound of one credit. It always fits into a balance that was just spent from.
uint256 constant MAX_CREDIT_BOUND = 2 ** 36;

/// @title An ERC-20 with encrypted balances and transfers
/// @notice It runs behind a `Proxy` for the name "token". An account has an available balance, which
/// only its owner changes, and pending credits, to which anyone adds. So nobody can make another's
/// proof stale. Nor can anybody put work beneath another's money: wraps add up in the clear, every
/// other credit stays by itself, and the owner picks those that it takes.
///
/// The cipher cannot compare, so a spend takes two steps. The owner shows what it leaves of the
/// balance, and once the key nodes have signed that this adds up, anyone may finalize it.
///
/// Nobody may read all that a firm holds, so nobody could prove a spend of it. The token trusts the
/// network's payroll code instead, to `credit` no more than it has taken. A bug there is a bug here.
contract Token is Keys, Upgradeable {
    using QuotaReserve for QuotaReserve.Rights;

    /// @notice That a spend leaves no less than zero.
    struct Proof {
        /// @dev The balance that was opened. A proof that met another would publish a difference.
        eint balance;
        /// @dev With the carries, as for `Veil.checkNotNegative`.
        bytes rest;
        bytes[] carries;
    }

    /// @notice The asset's too, so that a unit is a micro-dollar and nothing is rounded.
    uint8 public constant decimals = 6;
    uint8 private constant AMOUNT_LIMBS = 8;
    /// @dev Anyone can finalize a spend, so one that its owner gave up on must not last.
    uint64 private constant SPEND_LIFETIME = 1 hours;
    /// @dev Four carries can normalize this. A spend leaves a fresh input, whose bound is 255.
    uint256 private constant BALANCE_BOUND = 2 ** 37;
    bytes32 private constant CALL_TYPE =
        keccak256("TokenCall(address signer,bytes call,uint256 nonce,uint64 expiresAt)");

    bool private transient _isCallingAsset;

    event Wrapped(address indexed from, address indexed to, uint64 amount);
    /// @param check Publicly decryptable. `finalize` needs the key nodes' word that it is zero.
    event SpendRequested(address indexed from, eint indexed check);

    error UnfitAsset();
    error CalledBackByAsset();
    error SupplyTooLarge();
    error KeyUsed();
    error StaleBalance();
    error TooManyCredits();
    error NoSpend(address from);
    error SpendExpired();
    error CreditTooWide();
    error NotSignedBy(address signer);
    error NotRelayable();

    /// @dev An asset that calls back could otherwise have one arrival counted twice.
    modifier callsAsset() {
        require(!_isCallingAsset, CalledBackByAsset());
        _isCallingAsset = true;
        _;
        _isCallingAsset = false;
    }

    /// @notice Takes `amount` of the asset, which the caller must have approved, and credits it to `to`.
    /// @param key Like a spend's, it works once for each caller. So a call can be safely repeated.
    function wrap(bytes32 key, address to, uint64 amount) public callsAsset {
        _checkNew(key, to);
        require(amount <= type(uint64).max - totalSupply, SupplyTooLarge());
        Assets.takeIn(asset, msg.sender, amount);

        totalSupply += amount;
        _deposited[to] += amount;
        _record(msg.sender, key, Movement(Kind.Wrap, to, amount, eint.wrap(0)));
        emit Wrapped(msg.sender, to, amount);
    }

    /// @notice The same, and once for all callers, so that any of a firm's officers can repeat it.
    /// @dev An officer uses the key up. A stranger who gets in first has only made that very deposit.
    function deposit(bytes32 key, address to, uint64 amount) external {
        require(!isDeposited[to][key][amount] && depositorOf[to][key] == address(0), KeyUsed());
        isDeposited[to][key][amount] = true;
        if (_isDepositor(to, msg.sender)) depositorOf[to][key] = msg.sender;
        wrap(key, to, amount);
    }

    /// @notice Makes all that was wrapped for the caller available, and up to 32 credits of its choice.
    /// That makes the caller's open spends stale. One credit always fits a balance that a spend left.
    /// @param positions Where `creditsOf` has the credits, from the highest down.
    function applyPending(uint256[] calldata positions, eint[] calldata credits) external {
        require(credits.length <= CREDITS_PER_CALL, TooManyCredits());
        require(positions.length == credits.length, StaleCredits());
        address owner = _owner();
        (eint balance, uint64 deposited) = (confidentialBalanceOf[owner], _deposited[owner]);
        if (deposited == 0 && credits.length == 0) return;
        activeAt[owner] = block.number;

        Program memory p;
        Term sum = p.load(balance);
        Term wrapped = p.asEint(deposited);
        sum = p.add(sum, wrapped);
        for (uint256 i; i < credits.length; ++i) {
            bool isThere = eint.unwrap(_remove(owner, positions[i])) == eint.unwrap(credits[i]);
            require(isThere, StaleCredits());
            sum = p.add(sum, p.load(credits[i]));
        }
        bool alwaysFits = credits.length == 0 || credits.length == 1 && balance.bound() <= 255;
        p.run(_reserve.admit(owner));
        balance = p.valueOf(sum);
        require(alwaysFits || balance.bound() <= BALANCE_BOUND, TooManyCredits());
        (confidentialBalanceOf[owner], _deposited[owner]) = (_keep(balance, owner), 0);
        if (deposited != 0) emit ConfidentialTransfer(address(0), owner, p.valueOf(wrapped));
    }

    /// @notice Asks to send an encrypted amount of eight limbs. Nothing moves until `finalize`.
    function confidentialTransfer(
        bytes32 key,
        address to,
        bytes calldata amount,
        Proof calldata proof
    ) external returns (eint check) {
        Program memory p;
        Term sent = p.fromExternal(amount, AMOUNT_LIMBS);
        return _request(p, sent, _newSpend(key, Kind.Transfer, to, 0), proof);
    }

    /// @notice The same for paying out some of the asset.
    function unwrap(bytes32 key, address to, uint64 amount, Proof calldata proof)
        external
        returns (eint check)
    {
        Program memory p;
        return _request(p, p.asEint(amount), _newSpend(key, Kind.Unwrap, to, amount), proof);
    }

    /// @notice Makes a call for the key or contract wallet that signed it, which so needs no gas.
    function relay(address signer, bytes calldata call, uint64 expiresAt, bytes calldata signature)
        external
    {
        bytes4 selector = bytes4(call);
        require(
            selector == this.applyPending.selector || selector == this.unwrap.selector
                || selector == this.confidentialTransfer.selector
                || selector == this.finalize.selector || _isKeysCall(selector),
            NotRelayable()
        );
        require(block.timestamp <= expiresAt, SpendExpired());
        bytes32 digest = Signatures.digest(
            keccak256(abi.encode(CALL_TYPE, signer, keccak256(call), nonceOf(signer), expiresAt))
        );
        ++_nonces[signer];
        require(Signatures.isSignedBy(signer, digest, signature), NotSignedBy(signer));
        _signer = signer;
        (bool succeeded, bytes memory reason) = address(this).call(call);
        assembly ("memory-safe") {
            if iszero(succeeded) { revert(add(reason, 32), mload(reason)) }
        }
    }

    /// @notice Carries out an open spend, unless the balance has changed since it was asked for.
    /// Anyone may bring the signatures within an hour, and the owner however long they took.
    function finalize(address from, eint check, bytes calldata signatures) external callsAsset {
        Spend memory spend = _spends[from][_idOf(check)];
        Movement memory movement = spend.movement;
        require(movement.kind != Kind.None, NoSpend(from));
        require(block.timestamp <= spend.expiresAt || _owner() == from, SpendExpired());
        require(dedicatedTo[from] == address(0), Frozen(from));
        _checkUnused(from, spend.key);
        _checkBalance(from, spend.balance);
        check.checkSignatures(0, signatures);
        delete _spends[from][_idOf(check)];
        confidentialBalanceOf[from] = spend.rest;
        _showReader(spend.rest, from);
        _record(from, spend.key, movement);
        if (movement.kind == Kind.Transfer) return _credit(from, movement.to, movement.amount);

        totalSupply -= movement.shown;
        emit ConfidentialTransfer(from, address(0), movement.amount);
        uint64 fee = Assets.payOut(asset, movement.to, movement.shown);
        if (fee != 0) feeOf[from][spend.key] = fee;
    }

    /// @notice Hands a firm all that was wrapped for it, and its latest credits, as many as one call
    /// and one balance have room for. From then on the firm accounts for them.
    function take() external onlyFirm returns (uint64 deposited, eint[] memory credits) {
        (deposited, _deposited[msg.sender]) = (_deposited[msg.sender], 0);
        Credits storage pending = _pending[msg.sender];
        credits = new eint[](CREDITS_PER_CALL);
        (uint256 count, uint256 bound) = (0, 0);
        while (count < CREDITS_PER_CALL && pending.length != 0) {
            eint top = pending.get(pending.length - 1);
            if ((bound += top.bound()) > BALANCE_BOUND && count != 0) break;
            credits[count++] = top.allowTransient(msg.sender);
            pending.remove(pending.length - 1);
        }
        assembly ("memory-safe") {
            mstore(credits, count)
        }
    }

    /// @notice Pays out of what a firm has taken. The firm has proved that it holds `amount`, and
    /// that this is not negative.
    /// @dev The firm has lent `amount`, or has shared the table that keeps it.
    function credit(address to, eint amount) external onlyFirm {
        _creditFromFirm(to, amount, QuotaReserve.hasQuota(msg.sender));
    }

    /// @notice The same for each of a funding's payees whose amount is set.
    function creditAll(address[6] calldata to, eint[6] calldata amounts) external onlyFirm {
        bool hasQuota = QuotaReserve.hasQuota(msg.sender);
        for (uint256 i; i < amounts.length; ++i) {
            if (amounts[i].isInitialized()) _creditFromFirm(to[i], amounts[i], hasQuota);
        }
    }

    /// @notice The same for a worker who has asked for it itself. So it goes straight into the
    /// available balance, unless that has no room.
    /// @param collected What it has had of `funded`, or unset.
    /// @param reader May read the amount too.
    function collect(address to, eint funded, eint collected, address reader)
        external
        onlyFirm
        returns (eint amount)
    {
        uint256 bound = uint256(funded.bound()) + collected.bound();
        require(bound <= MAX_CREDIT_BOUND, CreditTooWide());
        if (QuotaReserve.hasQuota(msg.sender)) _reserve.notePayout(to);
        _noteActive(to);

        eint balance = confidentialBalanceOf[to];
        Table memory table;
        (table.accounts, table.reader) = (new address[](1), readerOf[to]);
        table.accounts[0] = to;
        // Step 0 is zero, for what is unset. Step 1 is the amount, and step 2 the new balance.
        table.shared = abi.encode(funded, _or(collected, funded), _or(balance, funded));
        table.code = hex"010000000000000000" hex"0301000000" hex"0200000001";
        if (collected.isInitialized()) (table.code[12], table.code[13]) = (0x01, 0x01);
        if (balance.isInitialized()) (table.code[15], table.code[16]) = (0x01, 0x02);
        (table.rowSteps, table.kept, table.rowGrants, table.readerGrants) = (3, 6, 6, 6);
        Results memory results = Veil.runTable(table, _reserve.admit(to));

        amount = results.valueAt(0, 1);
        if (reader != to && reader != table.reader) amount.allowReadForever(reader);
        if (bound + balance.bound() > BALANCE_BOUND) {
            _creditKept(msg.sender, to, amount);
        } else {
            confidentialBalanceOf[to] = results.valueAt(0, 2);
            emit ConfidentialTransfer(msg.sender, to, amount);
        }
    }

    /// @notice What `applyPending` has yet to make available.
    /// @return deposited All that was wrapped for the account.
    /// @return total How many other credits it has.
    /// @return page At most `count` of them, from position `first`.
    function creditsOf(address account, uint256 first, uint256 count)
        external
        view
        returns (uint64 deposited, uint256 total, eint[] memory page)
    {
        (deposited, total) = (_deposited[account], _pending[account].length);
        uint256 left = first < total ? total - first : 0;
        page = new eint[](count < left ? count : left);
        for (uint256 i; i < page.length; ++i) {
            page[i] = _pending[account].get(first + i);
        }
    }

    /// @notice What the next call that is relayed for `signer` must be signed with.
    function nonceOf(address signer) public view returns (uint256) {
        return _nonces[signer] + Restores.mark();
    }

    /// @notice Its kind is `None` unless the spend is open. It may be stale, or have expired.
    function spendOf(address account, eint check) external view returns (Spend memory) {
        return _spends[account][_idOf(check)];
    }

    /// @notice Its kind is `None` until the key has taken effect.
    function movementOf(address account, bytes32 key) external view returns (Movement memory) {
        return _done[account][key];
    }

    function codeVersion() external pure returns (uint256) {
        return CODE_VERSION;
    }

    function name() external view returns (string memory) {
        return string.concat("Confidential ", asset.name());
    }

    function symbol() external view returns (string memory) {
        return string.concat("c", asset.symbol());
    }

    /// @param arguments The asset's address. Whoever creates a token gains no power over it.
    function _initialize(address decryption, Releases, bytes calldata arguments) internal override {
        Veil.connectForTables(decryption);
        _registry = IAppRegistry(msg.sender);
        asset = abi.decode(arguments, (IERC20));
        require(address(asset).code.length != 0 && asset.decimals() == decimals, UnfitAsset());
        // A confidential token has decimals too.
        try asset.balanceOf(address(this)) {}
        catch {
            revert UnfitAsset();
        }
    }

    function _creditFromFirm(address to, eint amount, bool hasQuota) private {
        require(amount.bound() <= MAX_CREDIT_BOUND, CreditTooWide());
        if (hasQuota) _reserve.notePayout(to);
        if (!Tables.isInTable(eint.unwrap(amount))) amount.allowThis();
        _creditKept(msg.sender, to, amount);
    }

    function _or(eint value, eint other) private pure returns (eint) {
        return value.isInitialized() ? value : other;
    }

    function _newSpend(bytes32 key, Kind kind, address to, uint64 shown)
        private
        view
        returns (Spend memory spend)
    {
        _checkNew(key, to);
        (spend.movement, spend.key) = (Movement(kind, to, shown, eint.wrap(0)), key);
        spend.expiresAt = uint64(block.timestamp) + SPEND_LIFETIME;
    }

    /// @dev The check of `Veil.checkNotNegative`, but as one program, which may be best effort.
    function _request(Program memory p, Term amount, Spend memory spend, Proof calldata proof)
        private
        returns (eint check)
    {
        _checkBalance(_owner(), proof.balance);
        Term rest = p.fromExternal(proof.rest, AMOUNT_LIMBS);
        Term difference = p.sub(p.sub(p.load(proof.balance), amount), rest);
        Term normal = p.normalize(difference, AMOUNT_LIMBS, proof.carries);
        p.bindSenders(_owner());
        p.run(_reserve.admit(_owner()));
        uint256 needed = p.valueOf(difference).carryInputs();
        require(proof.carries.length >= needed, Veil.WrongCarryCount(needed));

        spend.movement.amount = p.valueOf(amount);
        if (spend.movement.kind == Kind.Transfer) _keep(spend.movement.amount, _owner());
        (spend.balance, spend.rest) = (proof.balance, _keep(p.valueOf(rest), _owner()));
        check = p.valueOf(normal);
        _spends[_owner()][_idOf(check)] = spend;
        emit SpendRequested(_owner(), check.makePubliclyDecryptable());
    }

    function _record(address account, bytes32 key, Movement memory movement) private {
        (_done[account][key], movedAt[account][key]) = (movement, block.timestamp);
        activeAt[account] = block.number;
        if (_wasHandedOver[account]) _lateAt[account][key] = block.number;
    }

    /// @dev A restore of the ledger voids every spend that is open.
    function _idOf(eint check) private view returns (bytes32) {
        return eint.unwrap(check) ^ bytes32(uint256(Restores.mark()));
    }

    function _checkBalance(address account, eint balance) private view {
        require(eint.unwrap(balance) == eint.unwrap(confidentialBalanceOf[account]), StaleBalance());
    }

    function _checkNew(bytes32 key, address to) private view {
        bool isLost = to == address(0) || to == address(this) || dedicatedTo[to] != address(0);
        require(!isLost, InvalidRecipient(to));
        _checkUnused(_owner(), key);
    }

    function _checkUnused(address account, bytes32 key) private view {
        require(_done[account][key].kind == Kind.None, KeyUsed());
        require(formerUserOf(account, key) == address(0), KeyUsed());
    }
}
