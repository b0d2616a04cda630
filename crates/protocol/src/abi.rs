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

        struct Table {
            bytes code;
            uint8 rowSteps;
            bytes shared;
            bytes cells;
            address[] accounts;
            bytes[] notes;
            bytes inputs;
            address sender;
            uint256 skipped;
            bytes32 label;
            uint256 kept;
            uint256 marked;
            uint256 rowGrants;
            address reader;
            uint256 readerGrants;
        }

        event TableRan(
            bytes23 indexed id, address app, address sponsor, uint64 programId, uint64[] buildsOn,
            Grantor grantor, bytes shapes, Table table
        );
        event ProgramRan(
            address app, address sponsor, uint64 id, uint64[] buildsOn,
            bytes code, bytes operands, bytes[] inputs, bytes results
        );
        event GrantedForever(address indexed reader, address app, Grantor grantor, bytes32[] handles);
        event Granted(bytes32 handle, address account, address grantor, bool readOnly);
        event Revoked(bytes32 handle, address account, address grantor);
        event MadePublic(bytes32 handle);

        function runTable(Table table, bool isSponsored) external returns (bytes23 id, bytes shapes);
        function tableOf(bytes23 id) external view returns (address app, uint64 blockNumber, uint8 rows);
        function allow(bytes32 handle, address account) external;
        function allowRead(bytes32 handle, address account) external;
        function revoke(bytes32 handle, address account) external;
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
        function registrar() external view returns (address);
        function round() external view returns (uint64);
        function nominate(address key, uint64 seen) external;
    }

    interface Releases {
        function codeOf(bytes32 name) external view returns (address);
    }

    interface Succession {
        function follow(address committees, bytes setup) external;
        function follows(address committees, address operator) external view returns (bytes32);
    }

    /// What a network of `45467612` may name as its executor's registrar.
    interface Registrar {
        function registrarKey() external view returns (address);
        function round() external view returns (uint64);
        function forward(address executor, bytes data) external;
        function nominate(address key, uint64 seen) external;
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
            bytes32 blockHash;
            bytes32 root;
            bytes signatures;
        }

        event Recorded(uint64 indexed batch, bytes32 root, bytes32 blockHash);

        function record(SignedCheckpoint[] checkpoints) external;
        function rootOf(uint64 batch, bytes32 blockHash) external view returns (bytes32);
        function carry(uint64[] batches) external;
        function uncarried(uint64 first, uint64 count) external view returns (uint64[]);
        function since() external view returns (uint64);
        function seed() external view returns (bytes32);
    }

    interface Committees {
        struct Founders {
            address[] operators;
            uint8 operatorQuorum;
            address[] keyNodes;
            bytes32[] dealingKeys;
            uint8 keyThreshold;
            uint32 delay;
            address foundingKey;
        }

        struct Change {
            uint8 role;
            address[] members;
            uint8 threshold;
            bytes32[] names;
            address[] codes;
        }

        struct Roster {
            uint32 epoch;
            uint8 threshold;
            address[] members;
        }

        struct Ceremony {
            Roster roster;
            uint32 previous;
            bytes32[] dealingKeys;
            uint8[] dealers;
            bytes publicKeys;
        }

        struct Handover {
            Ceremony ceremony;
            uint64 mark;
            bytes[] dealings;
            bytes[2] signatures;
            string[] urls;
        }

        function register(bytes32 dealingKey, string url) external;
        function cardOf(address account) external view returns (bytes32 dealingKey, string url);

        function approve(bytes32 id, Change change) external;
        function withdraw() external;
        function execute() external;
        function idOf(Change change) external view returns (bytes32);
        function approvalOf(address keyNode) external view returns (bytes32);
        function latestChange() external view returns (Change);
        function progress() external view returns (uint32 serial, uint64 readyAt, bool isDealing);

        function deal(uint32 serial, bytes dealing) external;
        function confirm(uint32 serial, bytes publicKeys) external;
        function ceremonyOf(uint32 serial) external view returns (Ceremony);
        function dealingOf(uint32 serial, uint8 dealer) external view returns (bytes);
        function confirmationOf(uint32 serial, address keyNode) external view returns (bytes32);

        function endorse(uint32 serial, bool isOfOutcome, bytes signature) external;
        function reseat(Handover handover) external;
        function vouch(bytes signature) external;
        function vouchedCode() external view returns (address);
        function voucherOf(address keyNode) external view returns (bytes);
        function markOf(uint32 serial) external view returns (uint64);
        function endorsementOf(uint32 serial, address keyNode, bool isOfOutcome) external view returns (bytes);

        function publicKeys() external view returns (bytes);
        function epochs() external view returns (uint32 operators, uint32 keyNodes);
        function checkQuorum(uint8 role, bytes32 digest, bytes signatures) external view;
        function formerOperators() external view returns (address[][]);
        function sitting() external view returns (Roster operators, Ceremony keyNodes);

        function revision() external view returns (bytes32);
        function isBarred(address account) external view returns (bool);

        error UnknownSigner(address signer);
    }

    /// It is called at the address of `Committees`.
    interface Spares {
        struct Marks {
            bytes32 lineup;
            uint64 absent;
            uint64 lying;
            uint64 ready;
            uint64 expiresAt;
        }

        struct Lineup {
            bytes32 id;
            uint32 swaps;
            Committees.Roster operators;
            address[] spares;
            Marks[] marks;
        }

        function mark(Marks marks) external;
        function lineup() external view returns (Lineup);
    }

    /// Of the first release. Its founders rebuild their shares from it.
    interface FoundingKeyGeneration {
        function attempt() external view returns (uint32);
        function dealingOf(uint32 attempt, uint8 index) external view returns (bytes);
        function publicKeys() external view returns (bytes);
    }

    /// Of the first release.
    interface FoundingCheckpoints {
        event Recorded(uint64 indexed batch, bytes32 root);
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

        struct ReadPermit {
            address account;
            bytes32 sessionKey;
            address app;
            uint64 expiresAt;
            uint64 blockNumber;
            bytes32 blockHash;
            bytes32 gateways;
        }

        struct AnswerKey {
            bytes32 key;
        }

        struct Plaintext {
            bytes32 handle;
            int256 value;
        }

        struct Checkpoint {
            uint64 batch;
            bytes32 blockHash;
            bytes32 root;
        }

        struct Votes {
            bytes32 hash;
        }

        struct Credential {
            address callee;
            uint64 expiry;
        }
    }
}
