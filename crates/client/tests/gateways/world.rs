//! A scripted network around a real client: real keys and shares, and gateways that do as they are told.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolEvent, SolValue};
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use futures::stream::{self, Stream, StreamExt};
use serde_json::{Value, json};
use veilpay_cipher::testing::{Dealer, seal_answer};
use veilpay_cipher::{AnswerKey, InputContext, InputKey, Subject};
use veilpay_client::Client;
use veilpay_protocol::abi::{AppRegistry, Checkpoints, Committees, Decryption, Executor};
use veilpay_protocol::frames::{Encoding, LineWriter};
use veilpay_protocol::gateway::{
    AnswerGroup, Ask, DECRYPT_PATH, DecryptCall, DecryptLine, DecryptUpdate, Problem, ProblemKind,
    SealedShares, Stage,
};
use veilpay_protocol::permit::SignedAnswerKey;
use veilpay_protocol::{
    Committee, GatewayInfo, Handle, Identity, KeyNodeInfo, Network, Platform, Read, RequestId, wire,
};

pub const VALUE: u64 = 123_456;
/// The ledger starts here, and makes a block whenever it has been asked who may read.
pub const HEAD: u64 = 5_000;
pub const FINALIZED: u64 = HEAD - 6;

/// How a key node answers.
#[derive(Clone, Copy, PartialEq)]
pub enum Conduct {
    Honest,
    Down,
    WrongShare,
    /// A right share, but of another ciphertext.
    WrongCiphertext,
    /// A wrong share under a key that it has not signed, so that the gateway looks guilty.
    Unsigned,
}

/// What the ledger says to every question.
#[derive(Clone, Copy, Default)]
pub struct Ledger {
    /// Its final block is a day old, until this is set and the next is final.
    pub wakes: Option<&'static AtomicBool>,
    pub denies: bool,
    /// What it allows, it allows by revocable grants.
    pub is_revocable: bool,
    /// A list that was granted to every reader, and in which block.
    pub old_list: Option<([Handle; 2], u64)>,
    /// A search that ends below the head reaches a backend that stopped there, on a fork of this many blocks.
    pub fork_blocks: u64,
    /// Every search by height reaches a backend whose abandoned fork begins after the final block.
    pub hides_newest_logs: bool,
    /// The first head is on an abandoned fork, which denies everybody.
    pub is_head_abandoned: bool,
    /// It makes no block, as some ledgers do while nobody sends a transaction.
    pub is_idle: bool,
    /// A block whose logs it never gives.
    pub stuffed: Option<u64>,
    /// The most blocks that it searches at once.
    pub search_limit: Option<u64>,
    /// It refuses to search a lower block alone, so a client that reads them one by one finds nothing.
    pub searches_singly_from: u64,
    pub requested_at: u64,
    pub timestamp: u64,
    pub root: B256,
    /// The code of every app, as blocks from `app_created_in` on record it.
    pub app_code_hash: B256,
    pub app_created_in: u64,
    /// A call for the block `latest` reaches a backend that stopped in block 0, which records nothing.
    pub is_latest_stale: bool,
    /// Every block but the final one has another network key.
    pub has_forked_key: bool,
    /// Once this is set, five key nodes have given their seats to the `newcomers`.
    pub has_changed: Option<&'static AtomicBool>,
}

pub struct World {
    pub network: Network,
    pub handle: Handle,
    pub ciphertext: Bytes,
    pub key_nodes: Vec<Identity>,
    answer_keys: Vec<AnswerKey>,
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
            key_nodes: Committee::new(9, key_nodes.iter().map(info).collect()),
            ..Network::default()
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
        let answer_keys = (0..13).map(|_| AnswerKey::generate(&mut rand::thread_rng())).collect();
        Arc::new(Self { network, handle, ciphertext, key_nodes, answer_keys, dealer, other_ciphertext })
    }

    /// One line with the answer of every key node that is up, and not skipped.
    pub fn reply(&self, call: &DecryptCall, conduct: impl Fn(u8) -> Conduct) -> DecryptUpdate {
        self.reply_of(13, call, 0, conduct)
    }

    /// An honest gateway's line for one of a call's reads, which has no more answers than it owes.
    pub fn exact_reply(
        &self,
        call: &DecryptCall,
        read: u8,
        conduct: impl Fn(u8) -> Conduct,
    ) -> DecryptUpdate {
        self.reply_of(9, call, read, conduct)
    }

    fn reply_of(
        &self,
        most: usize,
        call: &DecryptCall,
        read: u8,
        conduct: impl Fn(u8) -> Conduct,
    ) -> DecryptUpdate {
        let nodes = (0..13).filter(|node| conduct(*node) != Conduct::Down && !call.skip.contains(node));
        let answers: Vec<_> =
            nodes.take(most).map(|node| self.answer(call, read, node, conduct(node))).collect();
        let is_ready = answers.len() >= 9.min(13 - call.skip.len());
        DecryptUpdate {
            read,
            answers,
            ..self.at(if is_ready { Stage::Ready } else { Stage::TooFewKeyNodes })
        }
    }

    pub fn at(&self, stage: Stage) -> DecryptUpdate {
        DecryptUpdate { read: 0, stage, block: None, answers: Vec::new() }
    }

    /// A read's id, and the session key that it is for.
    fn addressee(&self, call: &DecryptCall, read: u8) -> (RequestId, B256) {
        match &call.ask {
            Ask::Ledger(signed) => (signed.request.id(&self.network), signed.request.public_key),
            Ask::Direct(direct) => {
                let permit = direct.permit.permit;
                (direct.reads[usize::from(read)].id(permit.id(&self.network)), permit.session_key)
            }
        }
    }

    fn answer(&self, call: &DecryptCall, read: u8, key_node: u8, conduct: Conduct) -> AnswerGroup {
        let ((id, session_key), rng) = (self.addressee(call, read), &mut rand::thread_rng());
        let ciphertext =
            if conduct == Conduct::WrongCiphertext { &self.other_ciphertext } else { &self.ciphertext };
        let secret = match conduct {
            Conduct::WrongShare | Conduct::Unsigned => Dealer::new(9, 13, 2).key_share(key_node),
            _ => self.dealer.key_share(key_node),
        };
        let folded = reads_of(call)[usize::from(read)].fold.limbs_of(self.handle);
        let subject = Subject::new(self.handle.0.0, ciphertext, folded).unwrap();
        let share = secret.share(&id.0, [&secret.partial(&subject)], rng);
        let answer_key = &self.answer_keys[usize::from(key_node)];
        let channel = answer_key.channels(&[session_key.0]).remove(0).unwrap();
        let sealed = seal_answer(self.dealer.public_keys(), &id.0, &[subject], &share, &channel, rng).into();
        let signer =
            if conduct == Conduct::Unsigned { &reader() } else { &self.key_nodes[usize::from(key_node)] };
        let key = SignedAnswerKey::sign(&self.network, signer, answer_key.public_key());
        AnswerGroup {
            ciphertexts: vec![ciphertext.clone()],
            shares: vec![SealedShares { key_node, epoch: 0, key, sealed }],
        }
    }

    /// A gateway that says one line, and then holds the call.
    pub fn gateway(
        self: &Arc<Self>,
        script: impl Fn(&Self, DecryptCall) -> Result<DecryptUpdate, ProblemKind> + Clone + Send + Sync + 'static,
    ) -> Router {
        self.scripted(move |world, call| match script(world, call) {
            Ok(update) => held([update]),
            Err(kind) => refusal(Problem::new(kind, "scripted")),
        })
    }

    pub fn scripted(
        self: &Arc<Self>,
        script: impl Fn(&Self, DecryptCall) -> Response + Clone + Send + Sync + 'static,
    ) -> Router {
        let world = self.clone();
        Router::new().route(
            DECRYPT_PATH,
            post(async move |call: axum::body::Bytes| script(&world, wire::decode(&call).unwrap())),
        )
    }

    pub fn honest_gateway(self: &Arc<Self>) -> Router {
        self.gateway(|world, call| Ok(world.reply(&call, |_| Conduct::Honest)))
    }

    pub async fn client(&self, ledger: Ledger, gateways: impl IntoIterator<Item = Router>) -> Client {
        let members = self.network.key_nodes.iter().map(|node| node.address).collect();
        let seats = Committees::Ceremony {
            roster: Committees::Roster { epoch: 0, threshold: 9, members },
            dealingKeys: vec![B256::ZERO; 13],
            publicKeys: self.dealer.public_keys().to_bytes().into(),
            ..Default::default()
        };
        let creations = Platform::check(&self.network).unwrap().creations;
        let code_hashes: Vec<_> = creations.iter().map(|creation| creation.code_hash()).collect();
        let probed = Bytes::from((self.network.chain_id, 0u64, code_hashes).abi_encode_params());
        let head = Arc::new(AtomicU64::new(HEAD));
        let rpc = async move |Json(call): Json<Value>| {
            Json(match searched(&call) {
                Some(blocks) if ledger.refuses(&blocks) => {
                    json!({ "id": call["id"], "error": { "code": -32005, "message": "too many logs" } })
                }
                _ => json!({ "id": call["id"], "result": ledger.answer(&call, &head, &seats, &probed) }),
            })
        };
        let mut network =
            Network { ledger: serve(Router::new().route("/", post(rpc))).await, ..self.network.clone() };
        for (place, gateway) in (0..).zip(gateways) {
            network
                .gateways
                .push(GatewayInfo { address: Address::with_last_byte(place), url: serve(gateway).await });
        }
        Client::connect(network).await.unwrap()
    }
}

impl Ledger {
    fn refuses(&self, blocks: &Range<u64>) -> bool {
        self.search_limit.is_some_and(|limit| blocks.end - blocks.start > limit)
            || (blocks.end - blocks.start == 1 && blocks.start < self.searches_singly_from)
            || self.stuffed.is_some_and(|block| blocks.contains(&block))
    }

    fn answer(&self, call: &Value, head: &AtomicU64, seats: &Committees::Ceremony, probed: &Bytes) -> Value {
        let zero = B256::ZERO;
        let number = |block: &Value| match block.as_str() {
            Some("latest") => head.load(Ordering::SeqCst),
            Some("finalized") => {
                FINALIZED + u64::from(self.wakes.is_some_and(|it| it.load(Ordering::SeqCst)))
            }
            _ => height(block).unwrap(),
        };
        match call["method"].as_str().unwrap() {
            "ledger_getFinalizedHash" => json!(hash(number(&call["params"][0]))),
            "eth_getBlockByNumber" | "eth_getBlockByHash" => {
                let number = number(&call["params"][0]);
                let timestamp =
                    self.timestamp - if self.wakes.is_some() && number <= FINALIZED { 86_400 } else { 0 };
                json!({
                    "number": U256::from(number), "hash": hash(number), "parentHash": hash(number.saturating_sub(1)),
                    "timestamp": U256::from(timestamp), "receiptsRoot": zero, "transactions": [],
                })
            }
            "eth_getLogs" => {
                let Range { start, end } = searched(call).unwrap();
                let is_by_height = call["params"][0]["blockHash"].is_null();
                let is_stale = end <= HEAD && is_by_height;
                let end = if self.hides_newest_logs && is_by_height { end.min(FINALIZED + 1) } else { end };
                let shown = start..end.saturating_sub(if is_stale { self.fork_blocks } else { 0 });
                let list = self.old_list.filter(|(_, block)| shown.contains(block)).map(|(list, _)| list);
                let log = |list: [Handle; 2]| {
                    let handles = list.map(|handle| handle.0).into();
                    let (reader, app, grantor) = Default::default();
                    Executor::GrantedForever { reader, app, grantor, handles }.encode_log_data()
                };
                json!(Vec::from_iter(list.map(log)))
            }
            "eth_call" if call["params"][0]["to"].is_null() => json!(probed),
            _ => {
                let data: Bytes = call["params"][0]["data"].as_str().unwrap().parse().unwrap();
                let at = &call["params"][1];
                let is_stale = self.is_latest_stale && at == "latest";
                let keys = || match is_stale {
                    true => Bytes::new(),
                    _ if self.has_forked_key && number(at.get("blockHash").unwrap_or(at)) != FINALIZED => {
                        Dealer::new(9, 13, 2).public_keys().to_bytes().into()
                    }
                    _ => seats.publicKeys.clone(),
                };
                json!(Bytes::from(match *data.first_chunk().unwrap() {
                    AppRegistry::originOfCall::SELECTOR => {
                        let exists =
                            !is_stale && number(at.get("blockHash").unwrap_or(at)) >= self.app_created_in;
                        (Address::ZERO, if exists { self.app_code_hash } else { zero }).abi_encode()
                    }
                    Committees::publicKeysCall::SELECTOR => keys().abi_encode(),
                    Committees::sittingCall::SELECTOR => {
                        let mut key_nodes = Committees::Ceremony { publicKeys: keys(), ..seats.clone() };
                        if self.has_changed.is_some_and(|it| it.load(Ordering::SeqCst)) {
                            key_nodes.roster.epoch = 1;
                            key_nodes.roster.members.splice(..5, newcomers().map(|node| node.address()));
                        }
                        (Committees::Roster::default(), key_nodes).abi_encode_params()
                    }
                    Executor::quotaOfCall::SELECTOR => [U256::from(!is_stale); 4].abi_encode(),
                    Decryption::mayReadCall::SELECTOR => {
                        head.fetch_add(u64::from(!self.is_idle), Ordering::SeqCst);
                        let denies =
                            self.denies || self.is_head_abandoned && number(&at["blockHash"]) == HEAD;
                        vec![Executor::Access {
                            isAllowed: !denies,
                            isPermanent: !denies && !self.is_revocable,
                            ..Default::default()
                        }]
                        .abi_encode()
                    }
                    Decryption::requestedAtCall::SELECTOR => U256::from(self.requested_at).abi_encode(),
                    Checkpoints::rootOfCall::SELECTOR => self.root.abi_encode(),
                    other => panic!("unexpected call {other:?}"),
                }))
            }
        }
    }
}

/// A block's hash is its height.
fn hash(height: u64) -> B256 {
    U256::from(height).into()
}

fn height(block: &Value) -> Option<u64> {
    u64::from_str_radix(block.as_str()?.strip_prefix("0x")?, 16).ok()
}

fn searched(call: &Value) -> Option<Range<u64>> {
    let filter = &call["params"][0];
    let end = |name| height(&filter[name]).or_else(|| height(&filter["blockHash"]));
    Some(end("fromBlock")?..end("toBlock")? + 1)
}

pub fn reads_of(call: &DecryptCall) -> Vec<Read> {
    match &call.ask {
        Ask::Ledger(signed) => vec![signed.request.read()],
        Ask::Direct(direct) => direct.reads.clone(),
    }
}

pub fn newcomers() -> [Identity; 5] {
    [1, 2, 3, 4, 5].map(|byte| Identity::from_secret(&[byte; 32]).unwrap())
}

pub fn reader() -> Identity {
    Identity::generate(&mut rand::thread_rng())
}

/// A reply that ends when the lines do.
pub fn streamed(lines: impl Stream<Item = impl Into<DecryptLine>> + Send + 'static) -> Response {
    let mut writer = LineWriter::new(Encoding::Binary);
    Body::from_stream(lines.map(move |line| std::io::Result::Ok(writer.write(line.into())))).into_response()
}

/// A reply that stays open after these lines.
pub fn held<const N: usize>(lines: [DecryptUpdate; N]) -> Response {
    streamed(stream::iter(lines).chain(stream::pending()))
}

pub fn refusal(problem: Problem) -> Response {
    (StatusCode::from_u16(problem.error.http_status()).unwrap(), Json(problem)).into_response()
}

async fn serve(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}
