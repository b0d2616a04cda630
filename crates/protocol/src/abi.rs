//! The part of the contracts' interface that nodes use.

// The macro gives each event a constructor that takes all of its fields.
#![allow(clippy::too_many_arguments)]

use alloy_sol_types::sol;

sol! {
    #![sol(all_derives)]

    interface Executor {
        struct Grantor {
            address account;
            bool hasQuota;
        }

        struct Access {
            bool isAllowed;
            bool isPermanent;
            bool isPublic;
            Grantor[] grantors;
        }

        struct Quota {
            uint64 capacityMs;
            uint64 refillMsPerSecond;
            uint64 availableMs;
            uint64 updatedAt;
        }

        struct Prices {
            uint32 addMs;
            uint32 mulMs;
            uint32 inputMs;
        }

        event ProgramRan(
            address app, address sponsor, uint64 id, uint64[] buildsOn,
            bytes code, bytes operands, bytes[] inputs, bytes results
        );
        event GrantedForever(address indexed reader, address app, Grantor grantor, bytes32[] handles);
        event Granted(bytes32 handle, address account, address grantor, bool readOnly);
        event Revoked(bytes32 handle, address account, address grantor);
        event MadePublic(bytes32 handle);

        function canRead(bytes32 handle, address account) external view returns (bool);
        function canUse(bytes32 handle, address account) external view returns (bool);
        function appThatGranted(address reader, bytes32[] list) external view returns (address);
        function deployedAt() external view returns (uint64);

        function setQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond) external;
        function offerQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond) external;
        function setPrices(Prices next) external;
        function setSponsorship(address app, bool isAgreed) external;
        function sponsorOf(address app) external view returns (address);
        function quotaOf(address sponsor) external view returns (Quota);
        function prices() external view returns (Prices);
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
            bytes32[][] grants;
            bool viaLedger;
            bool isFolded;
            bytes signature;
        }

        struct Read {
            address reader;
            bytes32[] handles;
            bytes32[][] grants;
        }

        event Requested(bytes32 indexed id, address reader, bytes32 publicKey, bool isPublic, bytes32[] handles, Executor.Grantor[] grantors, bool isFolded);
        event Denied(bytes32 indexed id, address reader, uint8 reason);

        function submit(SignedRequest[] requests) external;
        function mayRead(Read[] reads) external view returns (Executor.Access[]);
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
        function attempt() external view returns (uint32);
        function deal(uint32 attempt, bytes dealing) external;
        function dealtAt(uint32 attempt) external view returns (uint64[] blockNumbers);
        function dealingOf(uint32 attempt, uint8 index) external view returns (bytes);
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
            bytes32[][] grants;
            bool viaLedger;
            bool isFolded;
        }

        struct RequestPair {
            Request first;
            Request second;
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
            uint32 epoch;
            uint64 block;
            bytes32 contents;
        }

        struct Credential {
            address callee;
            uint64 expiry;
        }
    }
}
