//! A wallet, a client, a counting contract, and nodes in this process or in their own.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use alloy_consensus::crypto::secp256k1::{recover_signer, sign_message};
use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, U64, U256, keccak256};
use alloy_rpc_types_eth::{Block, TransactionReceipt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use veilpay_ledger::{Args, Ledger};

pub const CHAIN_ID: u64 = 31_337;
pub const DEPTH: u64 = 6;
pub const WALLETS: u8 = 4;
pub const COUNTER: Address = Address::repeat_byte(0xcc);
/// Adds one to slot 0, logs the new count under the caller's address, and returns it. Given exactly one
/// byte of input, it reverts with 0xaa.
const COUNTER_CODE: &str = "0x36600114601a575f54600101805f555f523360205fa160205ff35b60aa5f5360015ffd";
/// JUMPDEST, PUSH0, JUMP: it runs until it is stopped.
pub const LOOP: &str = "0x5b5f56";
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct Wallet(pub u8);

impl Wallet {
    pub fn secret(self) -> B256 {
        B256::repeat_byte(self.0 + 1)
    }

    pub fn address(self) -> Address {
        recover_signer(&sign_message(self.secret(), B256::ZERO).unwrap(), B256::ZERO).unwrap()
    }

    pub fn sign<T: SignableTransaction<Signature>>(self, tx: T) -> Bytes
    where
        TxEnvelope: From<Signed<T>>,
    {
        let signature = sign_message(self.secret(), tx.signature_hash()).unwrap();
        TxEnvelope::from(tx.into_signed(signature)).encoded_2718().into()
    }

    pub fn count(self, nonce: u64) -> Bytes {
        self.sign(count(nonce))
    }
}

pub fn count(nonce: u64) -> TxEip1559 {
    let to = COUNTER.into();
    TxEip1559 {
        chain_id: CHAIN_ID,
        nonce,
        gas_limit: 100_000,
        max_fee_per_gas: 2_000,
        to,
        ..Default::default()
    }
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(found) = attempt().await {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

#[derive(Clone)]
pub struct Client {
    pub url: String,
    pub http: reqwest::Client,
}

impl Client {
    pub fn new(addr: SocketAddr) -> Self {
        Self { url: format!("http://{addr}"), http: veilpay_node::http::client() }
    }

    /// It asks as nodes do, and so sees what a replica shows before any leader has confirmed it.
    pub async fn post(&self, body: &Value) -> reqwest::Result<Value> {
        let request = self.http.post(&self.url).header("cache-control", "max-stale");
        request.json(body).send().await?.error_for_status()?.json().await
    }

    /// The error is the JSON-RPC error object, or a string if there was no answer.
    pub async fn try_call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Value> {
        let call = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params});
        let mut reply = self.post(&call).await.map_err(|error| json!(error.to_string()))?;
        match reply.get("error") {
            Some(error) => Err(error.clone()),
            None => Ok(serde_json::from_value(reply["result"].take()).unwrap()),
        }
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> T {
        self.try_call(method, params).await.unwrap_or_else(|error| panic!("{method}: {error}"))
    }

    pub async fn error(&self, method: &str, params: Value) -> Value {
        self.try_call::<Value>(method, params).await.expect_err(method)
    }

    pub async fn send(&self, raw: Bytes) -> B256 {
        let hash = self.call("eth_sendRawTransaction", json!([raw])).await;
        assert_eq!(hash, keccak256(raw));
        hash
    }

    pub async fn block(&self, tag: impl Serialize) -> Block {
        self.call("eth_getBlockByNumber", json!([tag, false])).await
    }

    pub async fn height(&self, tag: &str) -> u64 {
        self.block(tag).await.header.number
    }

    pub async fn reach(&self, tag: &str, height: u64) {
        eventually("a block", async || (self.height(tag).await >= height).then_some(())).await;
    }

    pub async fn receipt(&self, hash: B256) -> Option<TransactionReceipt> {
        self.call("eth_getTransactionReceipt", json!([hash])).await
    }

    pub async fn included(&self, hash: B256) -> TransactionReceipt {
        eventually("a receipt", async || self.receipt(hash).await).await
    }

    pub async fn nonce(&self, wallet: Wallet, tag: impl Serialize) -> u64 {
        self.call::<U64>("eth_getTransactionCount", json!([wallet.address(), tag])).await.to()
    }

    pub async fn counter(&self, tag: impl Serialize) -> u64 {
        self.call::<U256>("eth_getStorageAt", json!([COUNTER, "0x0", tag])).await.to()
    }

    pub async fn get(&self, path: &str) -> Option<reqwest::Response> {
        self.http.get(format!("{}{path}", self.url)).send().await.ok()
    }

    /// Unlike a call, it is answered by a node that is not ready.
    pub async fn metric(&self, name: &str) -> Option<u64> {
        let (text, prefix) = (self.get("/metrics").await?.text().await.ok()?, format!("ledger_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    pub async fn is_ready(&self) -> bool {
        self.get("/readyz").await.is_some_and(|response| response.status().is_success())
    }

    pub async fn ready(&self) {
        eventually("readiness", async || self.is_ready().await.then_some(())).await;
    }
}

/// A folder with a genesis file, in which nodes keep their data by name.
pub struct Site(TempDir);

impl Site {
    pub fn new() -> Self {
        let site = Self(TempDir::new().unwrap());
        let mut alloc = json!({COUNTER.to_string(): {"code": COUNTER_CODE}});
        for wallet in (0..WALLETS).map(Wallet) {
            alloc[wallet.address().to_string()] = json!({"balance": "0xffffffffffffffffffff"});
        }
        std::fs::write(site.path("genesis.json"), json!({"alloc": alloc}).to_string()).unwrap();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Compiles `NAME.c` of this folder, for `LD_PRELOAD`.
    pub fn build_library(&self, name: &str) -> PathBuf {
        let source = format!("{}/tests/node/{name}.c", env!("CARGO_MANIFEST_DIR"));
        let library = self.path(&format!("{name}.so"));
        let built = Command::new("cc").args([&source, "-shared", "-fPIC", "-o"]).arg(&library).status();
        assert!(built.unwrap().success());
        library
    }

    pub fn args(&self, name: &str, block_ms: u64) -> Args {
        Args {
            block_ms,
            genesis: Some(self.path("genesis.json")),
            min_free_mb: 0,
            ..Args::local(self.path(name))
        }
    }

    pub async fn start(&self, block_ms: u64) -> (Ledger, Client) {
        start(self.args("ledger", block_ms)).await
    }

    pub fn spawn(&self, name: &str, listen: SocketAddr, flags: &[String]) -> Process {
        self.spawn_with(Command::new(env!("CARGO_BIN_EXE_veilpay-ledger")), name, listen, flags)
    }

    pub fn spawn_with(
        &self,
        mut command: Command,
        name: &str,
        listen: SocketAddr,
        flags: &[String],
    ) -> Process {
        command.arg("--data").arg(self.path(name)).arg("--genesis").arg(self.path("genesis.json"));
        command.args(["--listen", &listen.to_string()]);
        for default in [["--min-free-mb", "0"], ["--block-ms", "20"]] {
            if !flags.iter().any(|flag| flag.starts_with(default[0])) {
                command.args(default);
            }
        }
        if !flags.iter().any(|flag| flag.starts_with("--witness")) {
            command.arg("--witness-beside").arg(self.path(name).join("witness"));
        }
        Process(command.args(flags).stderr(Stdio::null()).spawn().unwrap())
    }
}

/// Starts a node that sees an error, and not a signal, when it runs into [`Process::limit_files`].
pub fn limitable() -> Command {
    after(r#"trap "" XFSZ"#)
}

/// Starts a node from a shell that has run `commands`.
pub fn after(commands: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!(r#"{commands}; exec "$0" "$@""#), env!("CARGO_BIN_EXE_veilpay-ledger")]);
    shell
}

pub async fn start(args: Args) -> (Ledger, Client) {
    let ledger = veilpay_ledger::start(args).await.unwrap();
    let client = Client::new(ledger.addr());
    (ledger, client)
}

/// Dropping it is `kill -9`.
pub struct Process(pub Child);

impl Process {
    /// A limit on file size makes writes fail part of the way through, as a full disk does.
    #[cfg(target_os = "linux")]
    pub fn limit_files(&self, bytes: Option<u64>) {
        use rustix::process::{Pid, Resource, Rlimit, prlimit};
        let limit = Rlimit { current: bytes, maximum: None };
        prlimit(Some(Pid::from_child(&self.0)), Resource::Fsize, limit).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// An address that stays free while its node is down: each is on a loopback host of its own, where the
/// system allows it.
pub fn free_addr() -> SocketAddr {
    let [a, b, c] = rand::random::<[u8; 3]>();
    let own_host = SocketAddr::from(([127, a | 1, b, c % 254 + 1], 0));
    let listener = TcpListener::bind(own_host).or_else(|_| TcpListener::bind("127.0.0.1:0"));
    listener.unwrap().local_addr().unwrap()
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}
