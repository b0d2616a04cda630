//! How the OpenAPI description shows the types that are text in JSON, most of which are another crate's.

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ArrayBuilder, Ref, RefOr, Schema},
};

use crate::MAX_REQUEST_HANDLES;

/// 32 bytes.
#[derive(ToSchema)]
#[schema(pattern = "^0x[0-9a-fA-F]{64}$")]
pub struct Word(pub String);

/// An account or a contract.
#[derive(ToSchema)]
#[schema(pattern = "^0x[0-9a-fA-F]{40}$")]
pub struct Address(pub String);

/// Any number of bytes.
#[derive(ToSchema)]
#[schema(pattern = "^0x([0-9a-fA-F]{2})*$")]
pub struct Bytes(pub String);

/// A whole number.
#[derive(ToSchema)]
#[schema(pattern = "^-?[0-9]+$")]
pub struct Decimal(pub String);

/// r, s and v, with a low s and a v of 27 or 28.
#[derive(ToSchema)]
#[schema(pattern = "^0x[0-9a-fA-F]{130}$")]
pub struct Signature(pub String);

/// The reader's 65 bytes on the EIP-712 message `Request`, whose hash is the request's id. Or on
/// `RequestPair(Request first,Request second)`, followed by this request's place in the pair (one byte, 0 or 1) and the
/// other request's struct hash. Each request of a pair is sent and served by itself.
#[derive(ToSchema)]
#[schema(pattern = "^0x[0-9a-fA-F]{130}(0[01][0-9a-fA-F]{64})?$")]
pub struct Approval(pub String);

/// The handles of one request or grant.
pub struct Handles;

impl ToSchema for Handles {}

impl PartialSchema for Handles {
    fn schema() -> RefOr<Schema> {
        let words = ArrayBuilder::new().items(Ref::from_schema_name(Word::name()));
        words.min_items(Some(1)).max_items(Some(MAX_REQUEST_HANDLES)).into()
    }
}
