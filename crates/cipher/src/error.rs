/// The result of anything that the cipher may refuse.
pub type Result<T> = std::result::Result<T, Error>;

/// Why bytes or a value were refused. Where a party is at fault, the error names it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Error {
    #[error("malformed {0}")]
    Malformed(&'static str),
    #[error("a width of {0} limbs is not between 1 and 8")]
    BadWidth(u8),
    #[error("a batch of inputs has 1 to 4,096 limbs, and this one has {0}")]
    BadBatchSize(usize),
    #[error("the amount does not fit in {limbs} bytes")]
    OutOfRange { limbs: u8 },
    #[error("the input's proof does not hold for this key, chain, contract and sender")]
    BadInputProof,
    #[error("the dealing of key node {dealer} {reason}")]
    BadDealing { dealer: u8, reason: &'static str },
    #[error("a threshold of {threshold} does not suit {key_nodes} key nodes")]
    BadThreshold { threshold: usize, key_nodes: usize },
    #[error("the secret share does not match the public share of key node {0}")]
    WrongKeyShare(u8),
    #[error("key node {0} was not dealt to under this dealing key")]
    WrongDealingKey(u8),
    #[error("nothing can be sealed to this public key")]
    BadSealingKey,
    #[error("key nodes {key_nodes:?} sent wrong shares")]
    BadShares { key_nodes: Vec<u8> },
    #[error("only {have} key nodes gave shares, and {need} are needed")]
    TooFewShares { have: usize, need: usize },
    #[error("the plaintext is not within the handle's bound")]
    OutOfBound,
}
