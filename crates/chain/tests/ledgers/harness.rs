use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, hex};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use veilpay_chain::{LogBlock, Rpc, Sender, Start, Tag, Tx, Updates, Watcher, deploy, follow_logs};
use veilpay_ledger::{Args, Ledger};
use veilpay_protocol::{ChainUpdate, Identity};

/// Only there so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(90);
pub const GAS: u64 = 100_000;

/// Creates a contract that logs its call data, and reverts with it if it is four bytes long.
const ECHO: [u8; 26] = hex!("60118060095f395ff3" "365f5f37365f36600414600f57a0005bfd");

pub async fn eventually<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it never happened")
}

pub async fn deploy_echo(sender: &Sender) -> Address {
    eventually(deploy(sender, ECHO)).await.unwrap()
}

pub fn note(echo: Address, number: u8) -> Tx {
    Tx::raw(echo, [number]).gas(GAS)
}

/// The notes in final blocks, as a follower sees them.
pub struct Notes {
    pub updates: Updates<LogBlock>,
    blocks: Vec<Arc<LogBlock>>,
}

impl Notes {
    pub fn follow(rpc: &Rpc, echo: Address) -> Self {
        let updates = follow_logs(rpc.clone(), move |log| log.address == echo, Start::At(0));
        Self { updates, blocks: Vec::new() }
    }

    pub async fn final_through(&mut self, height: u64) -> Vec<u8> {
        loop {
            match eventually(self.updates.recv()).await.unwrap().unwrap() {
                ChainUpdate::Commit(block) => self.blocks.push(block),
                ChainUpdate::Revert(block) => assert_eq!(self.blocks.pop().unwrap().header, block.header),
                ChainUpdate::Finalize(id) if id.number < height => {}
                ChainUpdate::Finalize(id) => {
                    let blocks = self.blocks.iter().filter(|block| block.header.number <= id.number);
                    return blocks.flat_map(|block| &block.logs).map(|log| log.log.data.data[0]).collect();
                }
            }
        }
    }
}

/// The bundled ledger, behind a link that can be cut.
pub struct Bench {
    pub ledger: Ledger,
    pub rpc: Rpc,
    pub identity: Arc<Identity>,
    link: watch::Sender<Option<SocketAddr>>,
    args: Args,
    _dir: TempDir,
}

impl Bench {
    /// Finality is deep, so that a busy machine still gets to reorganize what it has just sent.
    pub async fn start() -> Self {
        let (dir, identity) =
            (TempDir::new().unwrap(), Identity::from_secret(&B256::repeat_byte(1).0).unwrap());
        let args = Args {
            block_ms: 50,
            finality_depth: 48,
            fund: vec![identity.address()],
            ..Args::local(dir.path())
        };
        let ledger = veilpay_ledger::start(args.clone()).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let rpc = Rpc::new(format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let link = watch::Sender::new(Some(ledger.addr()));
        tokio::spawn(relay(listener, link.subscribe()));
        Self { ledger, rpc, identity: Arc::new(identity), link, args, _dir: dir }
    }

    /// With a watcher of its own, as another process would have.
    pub async fn sender(&self) -> Sender {
        Sender::new(&Watcher::start(self.rpc.clone()).await.unwrap(), self.identity.clone())
    }

    pub async fn head(&self) -> u64 {
        self.rpc.header(Tag::Latest).await.unwrap().number
    }

    /// Connections that are open now, or are opened before [`heal`](Self::heal), stay open and silent for ever.
    pub fn cut(&self) {
        self.link.send_replace(None);
    }

    pub fn heal(&self) {
        self.link.send_replace(Some(self.ledger.addr()));
    }

    /// Has the next [`restart`](Self::restart) count as a restore, of a copy that lacks no block.
    pub fn mark_restored(&self) {
        std::fs::write(self.args.data.join("blocks.lost"), "0").unwrap();
    }

    /// Starts the ledger anew, with its blocks and without its mempool.
    pub async fn restart(mut self, block_ms: u64) -> Self {
        self.ledger.stop().await.unwrap();
        self.ledger = veilpay_ledger::start(Args { block_ms, ..self.args.clone() }).await.unwrap();
        self.link.send_if_modified(|link| link.replace(self.ledger.addr()).is_none());
        self
    }
}

async fn relay(listener: TcpListener, link: watch::Receiver<Option<SocketAddr>>) {
    while let Ok((mut caller, _)) = listener.accept().await {
        let mut link = link.clone();
        tokio::spawn(async move {
            let target = *link.borrow_and_update();
            if let Some(target) = target {
                let Ok(mut ledger) = TcpStream::connect(target).await else { return };
                tokio::select! {
                    biased;
                    _ = link.changed() => {}
                    _ = tokio::io::copy_bidirectional(&mut caller, &mut ledger) => return,
                }
            }
            std::future::pending::<()>().await;
        });
    }
}
