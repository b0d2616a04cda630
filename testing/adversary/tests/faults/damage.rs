//! Random damage to every kind of file that an operator keeps. `docs/store.md` says how to run it at length.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::{sleep, timeout};
use veilpay_chain::{Tag, Tx};
use veilpay_checker::Recorder;
use veilpay_localnet::{Localnet, NodeId, Options, Pad, PadMode, Plan, Registrar, rewrite_pad};
use veilpay_node::Peer;
use veilpay_operator::Stage;
use veilpay_protocol::checkpoint::ManifestPage;
use veilpay_protocol::wire::{AskEndorsements, AskManifest, AskVotes, Call};
use veilpay_protocol::{Address, B256, BatchId, Tier};

use crate::folders::{OPERATOR, runCall, send_large_programs, status};
use crate::scene::{PATIENCE, User, eventually};

const PAGE: usize = 4096;
/// Copying everything back takes long, and is the same whatever the damage was. So only one trial in this many
/// waits for it. The others end when the operator has discarded its store.
const REBUILD_EVERY: u64 = 10;

#[derive(Clone, Copy, Debug)]
enum Damage {
    ZeroedPage,
    FlippedBit,
    LostTail,
    LostFile,
    LostFolder,
}

/// A batch as an undamaged operator has it.
struct Batch {
    id: BatchId,
    root: B256,
    pages: Vec<ManifestPage>,
}

#[tokio::test(flavor = "multi_thread")]
async fn no_damage_to_its_files_makes_an_operator_answer_wrongly_or_lack_a_value_in_silence() {
    let setting = |name, default| std::env::var(name).map_or(default, |it: String| it.parse().unwrap());
    let (seed, trials): (u64, u64) = (setting("DAMAGE_SEED", 0), setting("DAMAGE_TRIALS", 8));
    let dir = tempfile::tempdir().unwrap();
    // Work without a quota fills other tables.
    let (tier, registrar) = match seed % 2 {
        0 => (Tier::Covered, Options::small().registrar),
        _ => (Tier::BestEffort, Registrar::Account(Address::repeat_byte(1))),
    };
    let options = Options { key_nodes: 1, key_threshold: 1, gateways: 1, registrar, ..Options::small() };
    let net = Plan::new(dir.path().join("net"), options).unwrap().start().await.unwrap();
    let user = User::join(&net, Recorder::create(&dir.path().join("history"), "test").unwrap()).await;
    let truth = fill_store(&net, &user, tier).await;
    let (data, pristine) = (net.plan().node(OPERATOR).data_dir(), dir.path().join("pristine"));
    fs::rename(&data, &pristine).unwrap();
    let kinds: Vec<_> = by_kind(&pristine).into_values().collect();
    let values: usize = truth.iter().flat_map(|it| &it.pages).map(|page| page.votes.len()).sum();
    eprintln!("seed {seed}: {values} values, {} kinds of file", kinds.len());

    let (mut rng, mut failures) = (StdRng::seed_from_u64(seed), Vec::new());
    for trial in 0..=trials {
        let is_of_values = |file: &&PathBuf| file.parent().unwrap().ends_with("segments");
        let weight =
            |files: &Vec<PathBuf>| if is_journal(&files[0]) || is_of_values(&&files[0]) { 6 } else { 1 };
        let (file, damage) = match trial {
            // The tables lose the rest of that journal.
            0 => (kinds.iter().flatten().find(|file| is_journal(file)).unwrap(), Damage::ZeroedPage),
            // The store opens, and finds out only when it looks for a value.
            _ if trial == trials => (kinds.iter().flatten().find(is_of_values).unwrap(), Damage::LostFolder),
            _ => (
                kinds.choose_weighted(&mut rng, weight).unwrap().choose(&mut rng).unwrap(),
                [Damage::ZeroedPage, Damage::FlippedBit, Damage::LostTail, Damage::LostFile]
                    [rng.gen_range(0..4)],
            ),
        };
        let at = damage_a_copy(&pristine, &data, file, damage, &mut rng);
        let name = format!("trial {trial}: {damage:?} in {} at {at}", file.display());
        failures.extend(try_start(&net, &truth, &name, trial % REBUILD_EVERY == 0).await);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The tables hold only programs that wait, so in the test above they never leave their journal.
#[tokio::test(flavor = "multi_thread")]
async fn no_damage_to_its_flushed_tables_makes_an_operator_lose_a_program_that_waits() {
    let seed = std::env::var("DAMAGE_SEED").map_or(0, |it| it.parse().unwrap());
    let dir = tempfile::tempdir().unwrap();
    let registrar = Registrar::Account(Address::repeat_byte(1));
    let pad = Pad { mode: PadMode::Wait, slots: 1, add_ms: 0.0, mul_ms: 0.0, input_ms: 60_000.0 };
    let options = Options { key_nodes: 1, key_threshold: 1, gateways: 1, registrar, pad, ..Options::small() };
    let net = Plan::new(dir.path().join("net"), options).unwrap().start().await.unwrap();
    let user = User::join(&net, Recorder::create(&dir.path().join("history"), "test").unwrap()).await;
    let (data, pristine) = (net.plan().node(OPERATOR).data_dir(), dir.path().join("pristine"));
    let blocks = send_large_programs(&net, &user).await;
    let last = blocks[blocks.len() - 1];
    eventually("the programs wait in flushed tables", async || {
        let has = |folder| by_kind(&data).keys().any(|kind| kind.ends_with(folder));
        status(&net).await.is_some_and(|it| it.recorded_through > last) && has("tables") && has("blobs")
    })
    .await;
    net.terminate(OPERATOR).await;
    fs::rename(&data, &pristine).unwrap();

    let mut truth = Vec::new();
    for peer in (0..4).map(NodeId::operator) {
        net.kill(peer);
        rewrite_pad(&net.plan().node(peer).config_file(), Options::default().pad).unwrap();
    }
    (1..4).for_each(|peer| net.start(NodeId::operator(peer)).unwrap());
    for id in blocks.into_iter().map(|block| BatchId::new(block, Tier::BestEffort)) {
        let root = async || net.rpc().root_of(net.network().contracts.checkpoints, id, Tag::Finalized).await;
        eventually("the peers have recorded it", async || root().await.is_ok_and(|it| !it.is_zero())).await;
        truth.push(batch_at(&callers(&net, NodeId::operator(1))[0], id).await);
    }

    let (mut rng, mut failures) = (StdRng::seed_from_u64(seed), Vec::new());
    let is_flushed = |kind: &Path| kind.starts_with("store/keyspaces/1");
    let flushed: Vec<_> = by_kind(&pristine).into_iter().filter(|(kind, _)| is_flushed(kind)).collect();
    for folder in ["tables", "blobs"] {
        assert!(flushed.iter().any(|(kind, _)| kind.ends_with(folder)), "no {folder} would be damaged");
    }
    for (_, files) in flushed {
        for damage in [Damage::ZeroedPage, Damage::FlippedBit, Damage::LostTail, Damage::LostFile] {
            let file = files.choose(&mut rng).unwrap();
            let at = damage_a_copy(&pristine, &data, file, damage, &mut rng);
            let name = format!("{damage:?} in {} at {at}", file.display());
            failures.extend(try_start(&net, &truth, &name, true).await);
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// An operator votes only once it has read its newest packs, and a quiet network has a great many small ones.
#[tokio::test(flavor = "multi_thread")]
async fn the_many_small_packs_of_a_lost_segment_are_repaired_without_a_pause_though_a_peer_is_down() {
    let dir = tempfile::tempdir().unwrap();
    let (net, truth) = with_small_packs(dir.path(), 400).await;
    net.terminate(OPERATOR).await;
    net.kill(NodeId::operator(2));
    fs::remove_file(net.plan().node(OPERATOR).data_dir().join("values/segments/0")).unwrap();

    net.start(OPERATOR).unwrap();
    let repaired = || log(&net).matches("a pack is repaired").count();
    eventually("the repairs begin", async || repaired() > 0).await;
    let start = Instant::now();
    eventually("every pack is repaired", async || repaired() >= truth.len()).await;
    let each = start.elapsed() / truth.len() as u32;
    eprintln!("{} packs, {each:?} each", truth.len());
    assert!(each < Duration::from_millis(40));
    assert_eq!(timeout(PATIENCE, watch(&net, &truth, true)).await.unwrap().unwrap(), "kept");
}

/// Nobody can repair these. Each operator waits a minute for its peers, and must not do so for every pack.
#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_every_operator_has_lost_is_computed_again_after_one_wait() {
    let dir = tempfile::tempdir().unwrap();
    let (net, truth) = with_small_packs(dir.path(), 40).await;
    let operators = [0, 1, 2, 3].map(NodeId::operator);
    for operator in operators {
        net.terminate(operator).await;
        fs::remove_file(net.plan().node(operator).data_dir().join("values/segments/0")).unwrap();
    }
    operators.into_iter().for_each(|operator| net.start(operator).unwrap());
    let is_complete = async || status(&net).await.is_some_and(|it| it.stage == Stage::Complete);
    let given_up = || log(&net).matches("cannot be repaired").count();
    eventually("it has computed them again", async || {
        assert!(given_up() < 2, "it gives up one pack a minute");
        let oldest = AskVotes(vec![truth[0].pages[0].votes[0].handle]);
        callers(&net, OPERATOR)[0].call(&oldest, Duration::from_secs(2)).await.is_ok() && is_complete().await
    })
    .await;
    timeout(PATIENCE, watch(&net, &truth, true)).await.unwrap().unwrap();
}

/// A network of four operators that have recorded about so many packs, of a value each.
async fn with_small_packs(dir: &Path, packs: u64) -> (Localnet, Vec<Batch>) {
    let options = Options { key_nodes: 1, key_threshold: 1, gateways: 1, block_ms: 25, ..Options::small() };
    let net = Plan::new(dir.join("net"), options).unwrap().start().await.unwrap();
    let user = User::join(&net, Recorder::create(&dir.join("history"), "test").unwrap()).await;
    let (mut sent, mut blocks) = (Vec::new(), Vec::new());
    for constant in 0..packs {
        let code = [1, 1].into_iter().chain(constant.to_be_bytes()).collect();
        let call = runCall { code, operands: Default::default(), inputs: Vec::new(), isSponsored: true };
        let tx = Tx::call(net.network().contracts.executor, &call).gas(5_000_000);
        sent.push(user.sender.send(tx).await.unwrap());
        sleep(Duration::from_millis(30)).await;
    }
    for pending in &sent {
        blocks.push(pending.finalized().await.unwrap().block.number);
    }
    blocks.dedup();
    let has_all =
        async || status(&net).await.is_some_and(|it| it.recorded_through > blocks[blocks.len() - 1]);
    eventually("it is all recorded", has_all).await;
    let (peer, mut truth) = (callers(&net, NodeId::operator(1)), Vec::new());
    for &block in &blocks {
        truth.push(batch_at(&peer[0], BatchId::new(block, Tier::Covered)).await);
    }
    (net, truth)
}

/// Returns the offset.
fn damage_a_copy(pristine: &Path, data: &Path, file: &Path, damage: Damage, rng: &mut StdRng) -> usize {
    for file in by_kind(pristine).into_values().flatten() {
        fs::create_dir_all(data.join(&file).parent().unwrap()).unwrap();
        fs::copy(pristine.join(&file), data.join(&file)).unwrap();
    }
    inflict(&data.join(file), damage, rng)
}

/// Starts the operator on its folder, and deletes that afterward. Returns what went wrong.
async fn try_start(net: &Localnet, truth: &[Batch], name: &str, awaits_rebuilding: bool) -> Option<String> {
    fs::write(net.plan().node(OPERATOR).log_file(), "").unwrap();
    net.start(OPERATOR).unwrap();
    let outcome = timeout(PATIENCE, watch(net, truth, awaits_rebuilding)).await;
    let outcome = outcome.unwrap_or_else(|_| bail!("it hangs"));
    let line = format!("{name}: {outcome:?}");
    eprintln!("{line}");
    let failure = outcome.is_err().then(|| format!("{line}\n{}", log(net)));
    net.kill(OPERATOR);
    fs::remove_dir_all(net.plan().node(OPERATOR).data_dir()).unwrap();
    failure
}

async fn batch_at(peer: &Peer, id: BatchId) -> Batch {
    eventually("a peer has the batch", async || !ask(peer, AskEndorsements(vec![id])).await.is_empty()).await;
    let (root, mut pages) = (ask(peer, AskEndorsements(vec![id])).await[0].root, Vec::new());
    while let Some(page) = ask(peer, AskManifest { batch: id, page: pages.len() as u32 }).await {
        pages.push(page);
    }
    Batch { id, root, pages }
}

/// Emits constants until the store has written a part of its index, and stops the operator.
async fn fill_store(net: &Localnet, user: &User, tier: Tier) -> Vec<Batch> {
    let (peer, data) = (callers(net, NodeId::operator(1)), net.plan().node(OPERATOR).data_dir());
    let (mut truth, mut constants) = (Vec::new(), 0u64..);
    loop {
        let mut sent = Vec::new();
        for _ in 0..128 {
            let steps = constants.by_ref().take(256).flat_map(|n| [1].into_iter().chain(n.to_be_bytes()));
            let code = [1].into_iter().chain(steps).collect();
            let call = runCall { code, operands: Default::default(), inputs: Vec::new(), isSponsored: true };
            let tx = Tx::call(net.network().contracts.executor, &call).gas(5_000_000);
            sent.push(user.sender.send(tx).await.unwrap());
        }
        // A crash at work is no damage, and must not be taken for any.
        sent[0].finalized().await.unwrap();
        net.kill(OPERATOR);
        net.start(OPERATOR).unwrap();
        let mut blocks = Vec::new();
        for pending in &sent {
            blocks.push(pending.finalized().await.unwrap().block.number);
        }
        blocks.dedup();
        let last = blocks[blocks.len() - 1];
        let has_all =
            async || status(net).await.is_some_and(|it| it.recorded_through > last && it.backlog == 0);
        eventually("the operator has computed it all", has_all).await;
        for id in blocks.into_iter().map(|block| BatchId::new(block, tier)) {
            truth.push(batch_at(&peer[0], id).await);
        }
        let is_large = || by_kind(&data).into_keys().any(|kind| kind.starts_with("values/index"));
        if is_large() {
            net.terminate(OPERATOR).await;
            if is_large() {
                assert!(!log(net).contains("check the disk"), "{}", log(net));
                return truth;
            }
            net.start(OPERATOR).unwrap();
        }
    }
}

/// Follows a start to its end, and says what became of the store.
async fn watch(net: &Localnet, truth: &[Batch], awaits_rebuilding: bool) -> Result<&'static str> {
    let callers = callers(net, OPERATOR);
    let sample: Vec<_> = truth.iter().flat_map(|it| &it.pages).map(|page| page.votes[0]).collect();
    loop {
        ensure!(net.exit_status(OPERATOR).is_none(), "it ended with {:?}", net.exit_status(OPERATOR));
        let handles = sample.iter().map(|vote| vote.handle).collect();
        if let Ok(reply) = callers[0].call(&AskVotes(handles), PATIENCE).await {
            ensure!(reply.votes == sample, "it gave {} of {} votes", reply.votes.len(), sample.len());
        }
        let is_complete = status(net).await.is_some_and(|it| it.stage == Stage::Complete);
        let is_discarded = log(net).contains("discarding the damaged store");
        if is_complete {
            compare(&callers, truth).await?;
            return Ok(if is_discarded { "rebuilt" } else { "kept" });
        } else if is_discarded && !awaits_rebuilding {
            return Ok("discarded");
        }
        sleep(Duration::from_millis(50)).await;
    }
}

async fn compare(callers: &[Peer], truth: &[Batch]) -> Result<()> {
    let compare_some = async |(index, caller): (usize, &Peer)| {
        for Batch { id, root, pages } in truth.iter().skip(index).step_by(callers.len()) {
            // It may still be computing work without a quota whose checkpoint was not final.
            while caller.call(&AskEndorsements(vec![*id]), PATIENCE).await?.is_empty() {
                sleep(Duration::from_millis(50)).await;
            }
            let signed = caller.call(&AskEndorsements(vec![*id]), PATIENCE).await?;
            ensure!(signed[0].root == *root, "it signed another root for {id}");
            for (page, ManifestPage { votes, .. }) in (0..).zip(pages) {
                let given = caller.call(&AskManifest { batch: *id, page }, PATIENCE).await?;
                ensure!(given.is_some_and(|it| it.votes == *votes), "it lacks page {page} of {id}");
                let handles = votes.iter().map(|vote| vote.handle).collect();
                let given = caller.call(&AskVotes(handles), PATIENCE).await?.votes;
                ensure!(given == *votes, "it gave {} of {} votes of {id}", given.len(), votes.len());
            }
        }
        Ok(())
    };
    try_join_all(callers.iter().enumerate().map(compare_some)).await.map(drop)
}

/// An operator gives each of its peers more of its time than a stranger.
fn callers(net: &Localnet, callee: NodeId) -> Vec<Peer> {
    let calling_as = |index| {
        let identity = Arc::new(net.identity(NodeId::operator(index)).clone());
        let peer = Peer::new(net.plan().node(callee).direct_url());
        peer.calling_as(net.network().clone(), identity, net.identity(callee).address())
    };
    (0..net.network().operators.len()).map(calling_as).collect()
}

async fn ask<C: Call>(peer: &Peer, call: C) -> C::Reply {
    peer.call(&call, PATIENCE).await.unwrap()
}

fn log(net: &Localnet) -> String {
    fs::read_to_string(net.plan().node(OPERATOR).log_file()).unwrap()
}

fn is_journal(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == "jnl")
}

/// The files under `root`, relative to it. Those that differ only in a final number are of one kind.
fn by_kind(root: &Path) -> BTreeMap<PathBuf, Vec<PathBuf>> {
    let (mut kinds, mut paths) = (BTreeMap::<_, Vec<_>>::new(), vec![root.to_owned()]);
    while let Some(path) = paths.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            paths.extend(entries.flatten().map(|entry| entry.path()));
        } else {
            let file = path.strip_prefix(root).unwrap();
            let kind = file.to_str().unwrap().trim_end_matches(char::is_numeric);
            kinds.entry(kind.into()).or_default().push(file.to_owned());
        }
    }
    kinds.values_mut().for_each(|files| files.sort());
    kinds
}

/// Returns the offset. A journal ends in zeros that it has not used yet, and those are spared.
fn inflict(file: &Path, damage: Damage, rng: &mut StdRng) -> usize {
    let mut bytes = fs::read(file).unwrap();
    let used =
        if is_journal(file) { bytes.iter().rposition(|&it| it != 0).unwrap_or(0) } else { bytes.len() };
    let (at, bit) = ((rng.r#gen::<f64>() * used as f64) as usize, rng.gen_range(0..8));
    match damage {
        Damage::ZeroedPage => bytes.iter_mut().skip(at - at % PAGE).take(PAGE).for_each(|byte| *byte = 0),
        Damage::FlippedBit => bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1 << bit),
        Damage::LostTail => bytes.truncate(at),
        Damage::LostFile => return fs::remove_file(file).map(|()| 0).unwrap(),
        Damage::LostFolder => return fs::remove_dir_all(file.parent().unwrap()).map(|()| 0).unwrap(),
    }
    fs::write(file, bytes).unwrap();
    at
}
