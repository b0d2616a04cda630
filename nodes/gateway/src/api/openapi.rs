//! `GET /openapi.json`. The schemas come from the types that the calls read and write.

use utoipa::openapi::path::{Operation, OperationBuilder, ParameterBuilder, ParameterIn};
use utoipa::openapi::request_body::RequestBodyBuilder;
use utoipa::openapi::{Content, HttpMethod, Ref, Required, ResponseBuilder};
use utoipa::{OpenApi, ToSchema};
use veilpay_protocol::frames::Encoding;
use veilpay_protocol::gateway::{
    CLAIMS_PATH, ClaimCall, ClaimReply, DECRYPT_PATH, DecryptCall, DecryptLine, HANDLES_PATH, HandleStatus,
    Problem,
};
use veilpay_protocol::schema::Word;

use super::overview::Overview;
use crate::pool::Status;

pub const NETWORK_PATH: &str = "/v1/network";
pub const STATUS_PATH: &str = "/v1/status";
pub const OVERVIEW_PATH: &str = "/v1/overview";
const JSON: &str = "application/json";
const BINARY: &str = Encoding::Binary.media_type();

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Veilpay gateway",
        version = "1",
        description = "A gateway collects the key nodes' sealed shares for a reader. It asks them directly for reads under \
            a permit, and puts a signed request on the ledger first. It is \
            not trusted: verify every share, signature and proof, confirm a denial against the ledger, and call the \
            next gateway, with `hedge`, after 300 ms without plaintext."
    ),
    components(schemas(
        DecryptCall,
        DecryptLine,
        ClaimCall,
        ClaimReply,
        HandleStatus,
        NetworkFile,
        Overview
    ))
)]
struct Api;

/// The fields of `network.toml`.
#[derive(ToSchema)]
struct NetworkFile {}

pub fn json() -> String {
    let claim = operation("claim", "Have the key nodes sign the values of public handles")
        .request_body(Some(body::<ClaimCall>().build()))
        .response("200", reply::<ClaimReply>("Signatures that a contract can check."));
    let in_path =
        ParameterBuilder::new().name("handle").parameter_in(ParameterIn::Path).required(Required::True);
    let handle = operation("handle", "Where a handle is, with its ciphertext and checkpoint proof")
        .parameter(in_path.schema(Some(Ref::from_schema_name(Word::name()))))
        .response("200", reply::<HandleStatus>("What the operators say."));
    let network = operation("network", "This gateway's network file, for display only")
        .response("200", reply::<NetworkFile>("The network file."));
    let status =
        operation("status", "This gateway's own state").response("200", reply::<Status>("Its state."));
    let overview = operation("overview", "Every node's status, cached for a second")
        .response("200", reply::<Overview>("The network's state."));

    let mut api = Api::openapi();
    for (method, path, operation) in [
        (HttpMethod::Post, DECRYPT_PATH, decrypt()),
        (HttpMethod::Post, CLAIMS_PATH, claim.build()),
        (HttpMethod::Get, &format!("{HANDLES_PATH}/{{handle}}"), handle.build()),
        (HttpMethod::Get, NETWORK_PATH, network.build()),
        (HttpMethod::Get, STATUS_PATH, status.build()),
        (HttpMethod::Get, OVERVIEW_PATH, overview.build()),
    ] {
        api.paths.add_path_operation(path, vec![method], operation);
    }
    api.to_pretty_json().expect("every key is a string") + "\n"
}

fn decrypt() -> Operation {
    let lines = ResponseBuilder::new().description(
        "A stream with one JSON value on each line, which begins with the first news. It ends when each read \
         is ready or has a problem. A problem that comes before any update has its own status instead. A caller that \
        accepts the binary form gets the same lines as frames, which docs/gateways.md describes.",
    );
    let lines = lines.content("application/x-ndjson", content::<DecryptLine>());
    operation("decrypt", "Wait for the shares of some reads")
        .description(Some(
            "The call has no time-out. Once enough shares verify, abort every other call, so that the gateways do no \
             more. If a share is wrong, call again and `skip` the key nodes that have been heard. If a call ends first, \
            repeat it after a pause that grows, and no sooner than `retry_after_ms`.",
        ))
        .request_body(Some(body::<DecryptCall>().content(BINARY, Content::default()).build()))
        .response("200", lines.content(BINARY, Content::default()))
        .build()
}

fn operation(id: &str, summary: &str) -> OperationBuilder {
    let problem = reply::<Problem>(
        "400 malformed, 401 forged, 403 denied, 409 not_final, 410 expired, 413 malformed (too long), 422 wrong_claim, \
        429 rate_limited, 503 too_few_key_nodes or unavailable.",
    );
    OperationBuilder::new().operation_id(Some(id)).summary(Some(summary)).response("default", problem)
}

fn body<T: ToSchema>() -> RequestBodyBuilder {
    RequestBodyBuilder::new().required(Some(Required::True)).content(JSON, content::<T>())
}

fn reply<T: ToSchema>(description: &str) -> ResponseBuilder {
    ResponseBuilder::new().description(description).content(JSON, content::<T>())
}

fn content<T: ToSchema>() -> Content {
    Content::new(Some(Ref::from_schema_name(T::name())))
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    use super::*;

    #[test]
    fn the_committed_description_is_the_one_that_is_served() {
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/openapi.json");
        if env::var_os("WRITE_OPENAPI").is_some() {
            fs::write(file, json()).unwrap();
        }
        assert!(fs::read_to_string(file).unwrap() == json(), "{file} is stale: run `make openapi`");
    }

    #[test]
    fn every_schema_that_is_named_is_described() {
        let (text, schemas) = (json(), Api::openapi().components.unwrap().schemas);
        let names: Vec<_> =
            text.split("#/components/schemas/").skip(1).filter_map(|it| it.split('"').next()).collect();
        assert!(names.contains(&"Problem"));
        assert_eq!(names.iter().find(|&&name| !schemas.contains_key(name)), None);
    }
}
