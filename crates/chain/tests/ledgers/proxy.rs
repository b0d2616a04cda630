//! An endpoint that stands before a ledger and answers as other clients, or failing ones, would.

use std::sync::Arc;

use axum::extract::Json;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use veilpay_chain::{Rejection, Rpc, RpcError};

/// What becomes of one call.
pub enum Handling {
    Forward,
    /// The ledger never hears of it.
    Answer(Value),
    /// The ledger never hears of it, and the caller gets this code and message.
    Fail(i64, &'static str),
    /// The ledger gets these parameters instead.
    ForwardAs(Value),
    /// The ledger gets it, and the caller gets this code and message.
    ForwardThenFail(i64, &'static str),
}

/// `decide` is given each call's method and parameters.
pub async fn start(ledger: Rpc, decide: impl Fn(&str, &Value) -> Handling + Send + Sync + 'static) -> Rpc {
    let decide = Arc::new(decide);
    let serve = move |Json(body): Json<Value>| async move {
        let Some(calls) = body.as_array() else { return Json(answer(&ledger, &*decide, &body).await) };
        Json(futures::future::join_all(calls.iter().map(|call| answer(&ledger, &*decide, call))).await.into())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc = Rpc::new(format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(
        axum::serve(listener, axum::Router::new().fallback(axum::routing::post(serve))).into_future(),
    );
    rpc
}

async fn answer(ledger: &Rpc, decide: &impl Fn(&str, &Value) -> Handling, call: &Value) -> Value {
    let (method, params) = (call["method"].as_str().unwrap(), &call["params"]);
    let forward = |params| ledger.request_optional::<Value>(method, params);
    let outcome = match decide(method, params) {
        Handling::Answer(result) => Ok(Some(result)),
        Handling::Fail(code, message) => {
            Err(RpcError::Rejected(Rejection { code, message: message.into(), data: Value::Null }))
        }
        Handling::Forward => forward(params.clone()).await,
        Handling::ForwardAs(params) => forward(params).await,
        Handling::ForwardThenFail(code, message) => {
            let _ = forward(params.clone()).await;
            return json!({ "id": call["id"], "error": { "code": code, "message": message } });
        }
    };
    let error = match outcome {
        Ok(result) => return json!({ "id": call["id"], "result": result }),
        Err(RpcError::Rejected(rejection)) => json!({ "code": rejection.code, "message": rejection.message }),
        Err(RpcError::Reverted(revert)) => json!({ "code": 3, "message": "reverted", "data": revert.data }),
        Err(error) => json!({ "code": -32603, "message": error.to_string() }),
    };
    json!({ "id": call["id"], "error": error })
}
