// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

struct SignedRequest {
    address reader;
    bytes32[] handles;
    bytes32 publicKey;
    uint64 expiry;
    bytes32[][] grants;
    bool viaLedger;
    bool isFolded;
    bytes signature;
}

interface IDecryption {
    function executor() external view returns (IExecutor);
    function submit(SignedRequest[] calldata requests) external;
}

interface IExecutor {
    function input(bytes calldata data, address sender, uint8 limbs) external returns (bytes32);
    function constantOf(uint64 value) external returns (bytes32);
    function add(bytes32 a, bytes32 b) external returns (bytes32);
    function sub(bytes32 a, bytes32 b) external returns (bytes32);
    function neg(bytes32 a) external returns (bytes32);
    function mul(bytes32 a, uint16 k) external returns (bytes32);
    function fold(bytes32 a) external returns (bytes32);
    function markAwaited(bytes32 a) external;
    function allow(bytes32 handle, address account) external;
    function allowRead(bytes32 handle, address account) external;
    function allowReadForever(bytes32[] calldata handles, address reader) external;
    function keep(bytes32 name, bytes32[] calldata handles) external;
    function allowTransient(bytes32 handle, address account) external;
    function revoke(bytes32 handle, address account) external;
    function makePublic(bytes32 handle) external;
}

/// @notice Another contract, which makes whatever call it is told to.
contract Puppet {
    function attempt(IExecutor executor, bytes calldata data) external returns (bool succeeded) {
        (succeeded,) = address(executor).call(data);
    }
}

/// @title The audit's application
/// @notice It announces each grant in an event of its own, so that the audit's access list does not
/// rest on the executor's. Senders share banks of values, so a change of order changes the results.
contract Probe {
    enum Step {
        Grant,
        Revoke,
        DeputyGrants,
        DeputyRevokes,
        Lend,
        Publish,
        Submit,
        Trespass,
        GrantForever
    }

    /// @dev Larger limbs would only make the audit's clients slow at decoding.
    uint256 private constant BOUND_CAP = 2 ** 24;

    IDecryption private immutable _decryption;
    IExecutor private immutable _executor;
    Puppet private immutable _deputy = new Puppet();
    Puppet private immutable _stranger = new Puppet();
    mapping(uint256 bank => bytes32[8]) private _banks;

    event Made(bytes32 handle);
    event Mark(bytes32 handle);
    event Grant(bytes32 handle, address account, address grantor);
    event GrantForever(bytes32 handle, address account);
    event Revoke(bytes32 handle, address account, address grantor);
    event Publish(bytes32 handle);
    event Trespass(bytes32 handle, bool succeeded);

    constructor(IDecryption decryption) {
        _decryption = decryption;
        _executor = decryption.executor();
    }

    function put(uint256 bank, uint256 slot, bytes calldata input, uint8 limbs, address reader) external {
        _show(_keep(bank, slot, _executor.input(input, msg.sender, limbs)), reader);
    }

    /// @notice Random operations of every kind on a bank's values.
    function mix(uint256 bank, uint256 seed, uint256 count, address reader) external {
        _show(_mix(bank, seed, count), reader);
    }

    /// @notice The same, with the result granted for ever.
    function pay(uint256 bank, uint256 seed, uint256 count, address reader) external {
        bytes32 result = _mix(bank, seed, count);
        _grantForever(result, reader);
        emit Made(result);
    }

    /// @notice The same, with a result that is new if `salt` is, and marked as awaited.
    function payslip(uint256 bank, uint256 seed, uint64 salt, address reader, bool isPermanent) external {
        bytes32 net = _executor.add(_mix(bank, seed, 3), _executor.constantOf(salt));
        _executor.markAwaited(net);
        emit Mark(net);
        if (isPermanent) _grantForever(net, reader);
        _show(net, isPermanent ? address(0) : reader);
    }

    function _mix(uint256 bank, uint256 seed, uint256 count) private returns (bytes32 result) {
        for (uint256 i; i < count; ++i) {
            uint256 dice = uint256(keccak256(abi.encode(seed, i)));
            (bytes32 a, bytes32 b) = (_load(bank, dice >> 8), _load(bank, dice >> 16));
            result = _keep(bank, dice >> 24, _operate(a, b, dice));
        }
    }

    /// @notice Extends the chain in a bank's first slot, with signs that keep turning it over. Its
    /// middle link is shown too, since a scheduler may skip to the end.
    function chain(uint256 bank, uint256 seed, uint256 length, address reader) external {
        bytes32 link = _load(bank, 0);
        for (uint256 i; i < length; ++i) {
            uint256 dice = uint256(keccak256(abi.encode(seed, i)));
            bytes32 term = _load(bank, 1 + (dice >> 16) % 7);
            uint256 kind = dice % 1000;
            if (kind < 400) link = _executor.add(link, term);
            else if (kind < 500) link = _executor.add(term, link);
            else if (kind < 750) link = _executor.sub(link, term);
            else if (kind < 950) link = _executor.sub(term, link);
            else if (kind < 997) link = _executor.neg(link);
            else if (kind < 999 || _bound(link) > BOUND_CAP / 4) link = _executor.mul(link, 1);
            else link = _executor.add(link, link);
            if (i == length / 2) _show(link, reader);
        }
        _show(_keep(bank, 0, link), reader);
    }

    /// @notice Makes `base + salt`, and changes who may read it around a request in the same call.
    function script(bytes32 base, uint64 salt, Step[] calldata steps, SignedRequest[] calldata request)
        external
    {
        bytes32 secret = _executor.add(base, _executor.constantOf(salt));
        for (uint256 i; i < steps.length; ++i) {
            if (steps[i] == Step.Submit) _decryption.submit(request);
            else _step(steps[i], secret, request[0].reader);
        }
    }

    function _step(Step step, bytes32 secret, address reader) private {
        if (step == Step.Grant) {
            _executor.allowRead(secret, reader);
            emit Grant(secret, reader, address(this));
        } else if (step == Step.Revoke) {
            _executor.revoke(secret, reader);
            emit Revoke(secret, reader, address(this));
        } else if (step == Step.DeputyGrants) {
            _executor.allowTransient(secret, address(_deputy));
            require(_deputy.attempt(_executor, abi.encodeCall(IExecutor.allow, (secret, reader))));
            emit Grant(secret, reader, address(_deputy));
        } else if (step == Step.DeputyRevokes) {
            require(_deputy.attempt(_executor, abi.encodeCall(IExecutor.revoke, (secret, reader))));
            emit Revoke(secret, reader, address(_deputy));
        } else if (step == Step.GrantForever) {
            _grantForever(secret, reader);
        } else if (step == Step.Lend) {
            _executor.allowTransient(secret, reader);
        } else if (step == Step.Publish) {
            _executor.makePublic(secret);
            emit Publish(secret);
        } else {
            _trespass(secret, reader);
        }
    }

    /// @dev A contract that may only read tries everything else.
    function _trespass(bytes32 secret, address reader) private {
        _executor.allowRead(secret, address(_stranger));
        emit Grant(secret, address(_stranger), address(this));
        _stranger.attempt(_executor, abi.encodeCall(IExecutor.revoke, (secret, reader)));
        bytes32[] memory list = new bytes32[](1);
        list[0] = secret;
        bytes[7] memory calls = [
            abi.encodeCall(IExecutor.allowReadForever, (list, reader)),
            abi.encodeCall(IExecutor.keep, (0, list)),
            abi.encodeCall(IExecutor.add, (secret, secret)),
            abi.encodeCall(IExecutor.fold, (secret)),
            abi.encodeCall(IExecutor.allowRead, (secret, reader)),
            abi.encodeCall(IExecutor.allowTransient, (secret, reader)),
            abi.encodeCall(IExecutor.makePublic, (secret))
        ];
        for (uint256 i; i < calls.length; ++i) {
            emit Trespass(secret, _stranger.attempt(_executor, calls[i]));
        }
    }

    function _operate(bytes32 a, bytes32 b, uint256 dice) private returns (bytes32) {
        uint256 kind = dice % 16;
        uint256 limbs = uint8(uint256(a) >> 48);
        if (_bound(a) + _bound(b) > BOUND_CAP) return _executor.constantOf(uint64(dice >> 64));
        if (kind == 0) return _executor.neg(a);
        if (kind == 1) return _executor.mul(a, uint16((dice >> 32) % 4));
        if (kind == 2 && limbs < 8 && _bound(a) < BOUND_CAP / 512) return _executor.mul(a, uint16(dice >> 32));
        if (kind == 3 && _bound(a) << 8 * limbs < BOUND_CAP << 8) return _executor.fold(a);
        return kind < 10 ? _executor.sub(a, b) : _executor.add(a, b);
    }

    function _load(uint256 bank, uint256 slot) private returns (bytes32 value) {
        value = _banks[bank][slot % 8];
        if (value == 0) value = _keep(bank, slot, _executor.constantOf(uint64(1000 * bank + slot % 8)));
    }

    function _keep(uint256 bank, uint256 slot, bytes32 value) private returns (bytes32) {
        _executor.allow(value, address(this));
        emit Grant(value, address(this), address(this));
        return _banks[bank][slot % 8] = value;
    }

    /// @dev Reader 0 is nobody, and reader 1 is everybody.
    function _show(bytes32 value, address reader) private {
        if (reader == address(1)) {
            _executor.makePublic(value);
            emit Publish(value);
        } else if (reader != address(0)) {
            _executor.allowRead(value, reader);
            emit Grant(value, reader, address(this));
        }
        emit Made(value);
    }

    function _grantForever(bytes32 value, address reader) private {
        bytes32[] memory list = new bytes32[](1);
        list[0] = value;
        _executor.allowReadForever(list, reader);
        emit GrantForever(value, reader);
    }

    function _bound(bytes32 handle) private pure returns (uint256) {
        return uint48(uint256(handle));
    }
}
