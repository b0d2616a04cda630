//! The part of the contracts' interface that nodes use.

use alloy_sol_types::sol;

sol! {
    #![sol(all_derives)]

    interface Executor {
        event Computed(bytes32 result, uint8 op, bytes32 lhs, bytes32 rhs, address tenant);
        event InputSubmitted(bytes32 result, address app, address sender, address tenant, bytes input);
        event Granted(bytes32 handle, address account, address grantor, bool readOnly);
        event Revoked(bytes32 handle, address account, address grantor);
        event MadePublic(bytes32 handle);

        function canRead(bytes32 handle, address account) external view returns (bool);
        function canUse(bytes32 handle, address account) external view returns (bool);
        function deployedAt() external view returns (uint64);
    }

    interface Create2Factory {
        function create(bytes initCode) external returns (address created);
    }

    interface AppRegistry {
        function create(bytes code, bytes arguments, bytes32 salt) external returns (address app);
        function originOf(address app) external view returns (address creator, bytes32 codeHash);
    }

    interface Decryption {
        struct SignedRequest {
            address reader;
            bytes32[] handles;
            bytes32 publicKey;
            uint64 expiry;
            bytes signature;
        }

        event Requested(bytes32 indexed id, address reader, bytes32 publicKey, bool isPublic, bytes32[] handles);
        event Denied(bytes32 indexed id, address reader, uint8 reason);

        function submit(SignedRequest[] requests) external;
        function mayRead(address[] readers, bytes32[][] handles) external view returns (bool[]);
        function requestedAt(bytes32 id) external view returns (uint64 blockNumber);
    }

    interface Checkpoints {
        struct SignedCheckpoint {
            uint64 batch;
            bytes32 root;
            bytes signatures;
        }

        event Recorded(uint64 indexed batch, bytes32 root);

        function record(SignedCheckpoint[] checkpoints) external;
        function rootOf(uint64 batch) external view returns (bytes32);
    }

    interface KeyGeneration {
        event Dealt(uint32 indexed attempt, uint8 dealer, bytes dealing);

        function attempt() external view returns (uint32);
        function deal(uint32 attempt, bytes dealing) external;
        function dealtAt(uint32 attempt) external view returns (uint64[] blockNumbers);
        function confirm(uint32 attempt, bytes publicKeys) external;
        function hasConfirmed(uint32 attempt, uint8 index) external view returns (bool);
        function restart(uint32 attempt) external;
        function publicKeys() external view returns (bytes);
    }
}

/// The EIP-712 messages. Each type has its own hash, so no signature can stand in for another.
pub(crate) mod typed {
    alloy_sol_types::sol! {
        struct Request {
            address reader;
            bytes32[] handles;
            bytes32 publicKey;
            uint64 expiry;
        }

        struct Plaintext {
            bytes32 handle;
            int256 value;
        }

        struct Checkpoint {
            uint64 batch;
            bytes32 root;
        }

        struct Votes {
            bytes32 hash;
        }

        struct Answer {
            bytes32 request;
            bytes32 contents;
        }
    }
}
