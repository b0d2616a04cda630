//! What gateways do for readers beyond the plain path, and what they say of themselves.

use alloy_primitives::U256;
use futures::future::try_join_all;
use serde_json::{Value, json};
use veilpay_chain::{Rpc, Tag, Tx};
use veilpay_client::{Error, HandleStage};
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_node::http;
use veilpay_protocol::{Identity, MAX_REQUEST_HANDLES, Operation, abi::Decryption};

use crate::support::{
    calculator::Calculator,
    network::{PATIENCE, TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_spends_no_gas_on_strangers_or_on_a_request_that_is_already_on_the_ledger() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();

    let stranger = Identity::generate(&mut rand::thread_rng());
    assert!(matches!(calculator.client.decrypt(&stranger, &handles).await, Err(Error::Denied)));
    assert!(matches!(calculator.client.decrypt_public(&handles).await, Err(Error::Denied)));

    let asked = calculator.client.decrypt(&calculator.owner, &handles).timeout(PATIENCE);
    let submit = Decryption::submitCall { requests: vec![asked.request().to_abi()] };
    let pending =
        calculator.sender.send(Tx::call(net.network().contracts.decryption, &submit)).await.unwrap();
    pending.finalized().await.unwrap();
    assert_eq!(asked.await.unwrap().values[0].value, 5);

    assert_eq!(net.rpc().nonce(net.network().gateways[0].address, Tag::Pending).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_requests_are_served_through_reorganizations_and_the_restart_of_their_only_gateway() {
    let ledger = Ledger::Bundled { nodes: 1, control: true };
    let net = TestNet::start(Options { gateways: 1, ledger, block_ms: 500, ..Options::small() }).await;
    let control = Rpc::new(net.plan().control_url().unwrap()).unwrap();
    let calculator = Calculator::deploy(&net).await;
    let constants: Vec<_> = (0..MAX_REQUEST_HANDLES as u64).map(Operation::Constant).collect();
    let (_, handles) = calculator.run(&constants).await.unwrap();
    calculator.read(&handles[..1]).await;

    let asked: Vec<_> = (0..40)
        .map(|_| calculator.client.decrypt(&calculator.owner, &handles).via_ledger().timeout(PATIENCE))
        .collect();
    let lookups: Vec<_> = asked.iter().map(|asked| Decryption::requestedAtCall { id: asked.id() }).collect();
    let upsets = async {
        for (fate, restarts) in [("drop", false), ("shuffle", false), ("drop", true)] {
            eventually("every request is in a block", async || {
                let blocks =
                    net.rpc().call_each(net.network().contracts.decryption, &lookups, Tag::Latest).await;
                (!blocks.unwrap().contains(&0)).then_some(())
            })
            .await;
            if restarts {
                net.kill(NodeId::gateway(0));
            }
            control.request::<Value>("ledger_reorg", json!([6, fate, 1])).await.unwrap();
            if restarts {
                net.start(NodeId::gateway(0)).unwrap();
            }
        }
    };
    let (answers, ()) = tokio::join!(try_join_all(asked.into_iter().map(IntoFuture::into_future)), upsets);
    for answer in answers.unwrap() {
        assert!(answer.values.iter().map(|opened| opened.value).eq(0..32));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_without_gas_sends_its_readers_to_another() {
    let net = TestNet::start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();

    let gateway = veilpay_chain::Sender::new(net.watcher(), net.identity(NodeId::gateway(0)).clone().into());
    let fee_wei = 21_000 * 8 * net.rpc().header(Tag::Latest).await.unwrap().base_fee_per_gas;
    let all = net.rpc().balance(gateway.address(), Tag::Latest).await.unwrap() - U256::from(fee_wei);
    let sent = gateway.send(Tx::transfer(calculator.owner.address(), all).gas(21_000)).await;
    sent.unwrap().included().await.unwrap();

    // Two requests start at different gateways.
    assert_eq!(tokio::join!(calculator.read(&handles), calculator.read(&handles)), (vec![5], vec![5]));
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_have_the_fields_that_the_openapi_description_gives_them() {
    let net = TestNet::start(Options::small()).await;
    let calculator = Calculator::deploy(&net).await;
    let (_, handles) = calculator.run(&[Operation::Constant(5)]).await.unwrap();
    let proved = calculator.client.prove(handles[0], PATIENCE).await.unwrap();
    assert!(!proved.is_rejected_input());
    eventually("the handle is recorded", async || {
        (calculator.client.handle_status(handles[0]).await.ok()?.stage == HandleStage::Recorded).then_some(())
    })
    .await;

    let url = &net.network().gateways[0].url;
    let get = async |path: &str| {
        http::client().get(format!("{url}{path}")).send().await.unwrap().json::<Value>().await.unwrap()
    };
    let read = || calculator.client.decrypt(&calculator.owner, &handles);
    let call = json!(read().via_ledger().call(0));
    let response = http::client().post(format!("{url}/v1/decrypt")).json(&call).send().await.unwrap();
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    let media_type = response.headers()["content-type"].to_str().unwrap().to_owned();
    let text = response.text().await.unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.last().unwrap()["stage"], "ready");

    let api = get("/openapi.json").await;
    assert!(api["paths"]["/v1/decrypt"]["post"]["responses"]["200"]["content"][&media_type].is_object());
    let replies = [
        ("DecryptCall", call),
        ("DecryptCall", json!(read().call(0))),
        ("HandleStatus", get(&format!("/v1/handles/{}", handles[0])).await),
        ("Problem", get("/v1/handles/nonsense").await),
        ("Status", get("/v1/status").await),
        ("Overview", get("/v1/overview").await),
    ];
    for (name, reply) in replies.into_iter().chain(lines.into_iter().map(|line| ("DecryptLine", line))) {
        assert!(conforms(&reply, &api["components"]["schemas"][name], &api), "not a {name}: {reply}");
    }
}

/// The part of JSON Schema that the description uses, except that an undescribed field is a mistake too.
fn conforms(value: &Value, schema: &Value, api: &Value) -> bool {
    if let Some(path) = schema["$ref"].as_str() {
        return conforms(value, api.pointer(&path[1..]).unwrap(), api);
    }
    if let Some(choices) = schema["oneOf"].as_array() {
        return choices.iter().any(|choice| conforms(value, choice, api));
    }
    if let Some(names) = schema["enum"].as_array() {
        return names.contains(value);
    }
    if let Some(types) = schema["type"].as_array() {
        return types.iter().any(|one| {
            let mut schema = schema.clone();
            schema["type"] = one.clone();
            conforms(value, &schema, api)
        });
    }
    match (schema["type"].as_str().unwrap(), value) {
        ("object", Value::Object(fields)) => schema["properties"].as_object().is_none_or(|properties| {
            schema["required"]
                .as_array()
                .unwrap()
                .iter()
                .all(|name| fields.contains_key(name.as_str().unwrap()))
                && fields.iter().all(|(name, field)| {
                    properties.get(name).is_some_and(|schema| conforms(field, schema, api))
                })
        }),
        ("array", Value::Array(items)) => items.iter().all(|item| conforms(item, &schema["items"], api)),
        ("integer", value) => value.is_u64(),
        ("number", Value::Number(_))
        | ("string", Value::String(_))
        | ("boolean", Value::Bool(_))
        | ("null", Value::Null) => true,
        _ => false,
    }
}
