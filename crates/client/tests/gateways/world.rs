//! A scripted network around a real client: real keys, shares and signatures, and gateways that do as they are told.

use std::sync::Arc;

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolValue};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};
use veilpay_cipher::testing::Dealer;
use veilpay_cipher::{InputContext, InputKey, Subject};
use veilpay_client::Client;
use veilpay_protocol::abi::{AppRegistry, Checkpoints, Decryption, Executor, KeyGeneration};
use veilpay_protocol::gateway::{
    AnswerGroup, DECRYPT_PATH, DecryptCall, DecryptReply, Problem, ProblemKind, SealedShares, Stage,
};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Contracts, GatewayInfo, Handle, Identity, KeyNodeInfo, Network, Platform};

pub const VALUE: u64 = 123_456;

/// How a key node answers.
#[derive(Clone, Copy, PartialEq)]
pub enum Conduct {
    Honest,
    Down,
    WrongShare,
    /// A right share, but of another ciphertext.
    WrongCiphertext,
    /// Bytes that it does not sign, so that the gateway looks guilty.
    Unsigned,
}

/// What the ledger says to every question.
#[derive(Clone, Copy, Default)]
pub struct Ledger {
    pub denies: bool,
    pub requested_at: u64,
    pub root: B256,
    /// The code of every app, as final blocks record it. The head is a stale backend's, and records none.
    pub app_code_hash: B256,
}

pub struct World {
    pub network: Network,
    pub handle: Handle,
    pub ciphertext: Bytes,
    pub key_nodes: Vec<Identity>,
    dealer: Dealer,
    other_ciphertext: Bytes,
}

impl World {
    pub fn new() -> Arc<Self> {
        let dealer = Dealer::new(9, 13, 1);
        let key_nodes: Vec<_> = (0..13).map(|_| reader()).collect();
        let info = |node: &Identity| KeyNodeInfo {
            address: node.address(),
            sealing_key: B256::ZERO,
            url: String::new(),
        };
        let mut network = Network {
            chain_id: 1,
            ledger: String::new(),
            deployed_at: 0,
            registrar: None,
            registrar_url: None,
            operator_quorum: 0,
            key_threshold: 9,
            contracts: Contracts::default(),
            operators: Vec::new(),
            key_nodes: key_nodes.iter().map(info).collect(),
            gateways: Vec::new(),
        };
        network.contracts = Platform::derive(&network, Address::ZERO).contracts;
        let context = InputContext { chain_id: 1, executor: [0; 20], app: [0; 20], sender: [0; 20] };
        let key = InputKey::new(dealer.public_keys());
        let encrypt = |value| {
            let input = key.encrypt(value, 4, &context, &mut rand::thread_rng()).unwrap();
            Bytes::from(key.verify(&input, 4, &context).unwrap().to_bytes())
        };
        let handle = Handle(B256::left_padding_from(&[4, 0, 0, 0, 0, 0, 255]));
        let (ciphertext, other_ciphertext) = (encrypt(VALUE), encrypt(VALUE + 1));
        Arc::new(Self { network, handle, ciphertext, key_nodes, dealer, other_ciphertext })
    }

    /// An honest gateway's reply: no more answers than are needed, from the lowest key nodes that are not left out.
    pub fn reply(&self, call: &DecryptCall, conduct: impl Fn(u8) -> Conduct) -> DecryptReply {
        let need = call.need.unwrap();
        let nodes = (0..13).filter(|node| !call.have.contains(node) && conduct(*node) != Conduct::Down);
        let answers: Vec<_> = nodes.take(need).map(|node| self.answer(call, node, conduct(node))).collect();
        let stage = if answers.len() == need { Stage::Ready } else { Stage::TooFewKeyNodes };
        DecryptReply { answers, ..self.at(call, stage) }
    }

    pub fn at(&self, call: &DecryptCall, stage: Stage) -> DecryptReply {
        DecryptReply { id: call.request.id(&self.network), stage, block: None, answers: Vec::new() }
    }

    fn answer(&self, call: &DecryptCall, key_node: u8, conduct: Conduct) -> AnswerGroup {
        let id = call.request.id(&self.network);
        let ciphertext =
            if conduct == Conduct::WrongCiphertext { &self.other_ciphertext } else { &self.ciphertext };
        let share = match conduct {
            Conduct::WrongShare | Conduct::Unsigned => Dealer::new(9, 13, 2).key_share(key_node),
            _ => self.dealer.key_share(key_node),
        };
        let partial = share.partial(&Subject::new(self.handle.0.0, ciphertext).unwrap());
        let sealed =
            share.answer(&id.0, [&partial], &call.request.public_key.0, &mut rand::thread_rng()).unwrap();
        let signer =
            if conduct == Conduct::Unsigned { &reader() } else { &self.key_nodes[usize::from(key_node)] };
        let Answer { block, sealed, signature, .. } =
            Answer::sign(&self.network, signer, id, 1, vec![ciphertext.0.clone()], sealed.into());
        AnswerGroup {
            ciphertexts: vec![ciphertext.clone()],
            shares: vec![SealedShares { key_node, block, sealed: sealed.into(), signature }],
        }
    }

    pub fn gateway(
        self: &Arc<Self>,
        script: impl Fn(&Self, DecryptCall) -> Result<DecryptReply, ProblemKind> + Clone + Send + Sync + 'static,
    ) -> Router {
        let world = self.clone();
        Router::new().route(
            DECRYPT_PATH,
            post(async move |Json(call)| script(&world, call).map(Json).map_err(refusal)),
        )
    }

    pub fn honest_gateway(self: &Arc<Self>) -> Router {
        self.gateway(|world, call| Ok(world.reply(&call, |_| Conduct::Honest)))
    }

    pub async fn client(&self, ledger: Ledger, gateways: impl IntoIterator<Item = Router>) -> Client {
        let keys = Bytes::from(self.dealer.public_keys().to_bytes());
        let creations = Platform::check(&self.network).unwrap().creations;
        let code_hashes: Vec<_> = creations.iter().map(|creation| creation.code_hash()).collect();
        let probed = Bytes::from((self.network.chain_id, 0u64, code_hashes).abi_encode_params());
        let rpc = async move |Json(call): Json<Value>| {
            Json(json!({ "id": call["id"], "result": ledger.answer(&call, &keys, &probed) }))
        };
        let mut network =
            Network { ledger: serve(Router::new().route("/", post(rpc))).await, ..self.network.clone() };
        for gateway in gateways {
            network.gateways.push(GatewayInfo { address: Address::ZERO, url: serve(gateway).await });
        }
        Client::connect(network).await.unwrap()
    }
}

impl Ledger {
    fn answer(&self, call: &Value, keys: &Bytes, probed: &Bytes) -> Value {
        let zero = B256::ZERO;
        match call["method"].as_str().unwrap() {
            "eth_getBlockByNumber" => json!({
                "number": "0x9", "hash": zero, "parentHash": zero, "timestamp": "0x1", "receiptsRoot": zero, "transactions": [],
            }),
            "eth_getLogs" => json!([]),
            "eth_call" if call["params"][0]["to"].is_null() => json!(probed),
            _ => {
                let data: Bytes = call["params"][0]["data"].as_str().unwrap().parse().unwrap();
                json!(Bytes::from(match *data.first_chunk().unwrap() {
                    AppRegistry::originOfCall::SELECTOR => {
                        let code_hash = if call["params"][1] == "latest" { zero } else { self.app_code_hash };
                        (Address::ZERO, code_hash).abi_encode()
                    }
                    KeyGeneration::publicKeysCall::SELECTOR => keys.abi_encode(),
                    Decryption::mayReadCall::SELECTOR =>
                        vec![Executor::Access { isAllowed: !self.denies, ..Default::default() }].abi_encode(),
                    Decryption::requestedAtCall::SELECTOR => U256::from(self.requested_at).abi_encode(),
                    Checkpoints::rootOfCall::SELECTOR => self.root.abi_encode(),
                    other => panic!("unexpected call {other:?}"),
                }))
            }
        }
    }
}

pub fn reader() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

fn refusal(kind: ProblemKind) -> Response {
    (StatusCode::from_u16(kind.http_status()).unwrap(), Json(Problem::new(kind, "scripted"))).into_response()
}

async fn serve(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}
