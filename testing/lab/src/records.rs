//! How the machines of a spread run learn of each other's progress, and keep copies of each other's records.
//!
//! Each machine serves the files that it writes, read-only, and the others poll. Nothing can be sent to a machine: what
//! it does follows from the plan, the clock, and how far the others have come.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use axum::{Json, Router, extract, http::StatusCode, routing::get};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};
use veilpay_node::{CancellationToken, Server, http, whole_file};

use crate::{
    measure::{Percentiles, RoundTrips, Sample, Sampler},
    milestone::Milestone,
};

/// The name under which the lead writes.
pub const LEAD: &str = "bench";
/// The saved ledger is most of a history, and can be saved again. So it has a file that nobody copies.
pub const LEDGER_WRITER: &str = "ledger";
const POLL: Duration = Duration::from_millis(250);
const COPY_EVERY: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// A machine that has not answered for this long is taken for lost.
const LOST_AFTER: Duration = Duration::from_secs(120);
const CHUNK_BYTES: u64 = 8 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Finished {
    /// Faults that could not be played, and nodes that ended unprovoked.
    pub mishaps: Vec<String>,
    /// What its pesterers asked of key nodes.
    pub rig_asks: u64,
    /// How long work waited for its fronts' threads.
    pub fronts_delay_s: Option<Percentiles>,
    /// For each pair of regions.
    pub round_trips: [RoundTrips; 3],
}

impl Finished {
    pub fn and(mut self, other: Self) -> Self {
        self.mishaps.extend(other.mishaps);
        self.rig_asks += other.rig_asks;
        self.round_trips.iter_mut().zip(other.round_trips).for_each(|(ours, theirs)| ours.merge(theirs));
        let delays_s = self.fronts_delay_s.into_iter().chain(other.fronts_delay_s);
        Self { fronts_delay_s: delays_s.max_by(|one, other| one.p99.total_cmp(&other.p99)), ..self }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Listed {
    name: String,
    bytes: u64,
    modified: SystemTime,
}

/// This machine's folder of records.
#[derive(Clone)]
pub struct Records {
    pub dir: PathBuf,
    /// The names of its own files begin with this.
    pub writer: String,
}

impl Records {
    pub fn note(&self, milestone: Milestone, value: &impl Serialize) -> Result<()> {
        let path = self.dir.join(milestone.file_of(&self.writer));
        whole_file::replace(&path, whole_file::PUBLIC, &serde_json::to_vec(value)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Serves this machine's own files and its newest samples, for as long as the process lives.
    pub async fn serve(&self, address: SocketAddr, sampler: Arc<Sampler>) -> Result<()> {
        let (listing, reading) = (self.clone(), self.clone());
        let list = async move || {
            block_in_place(|| listing.list()).map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
        };
        let read = async move |extract::Path((name, from)): extract::Path<(String, u64)>| {
            block_in_place(|| reading.read(&name, from)).map_err(|_| StatusCode::NOT_FOUND)
        };
        let routes = Router::new()
            .route("/files", get(list))
            .route("/files/{name}/{from}", get(read))
            .route("/samples", get(async move || Json(sampler.latest())));
        tokio::spawn(Server::bind(address).await?.run(routes, CancellationToken::new()));
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<Listed>> {
        let names = fs::read_dir(&self.dir)?.flatten().filter_map(|file| file.file_name().into_string().ok());
        let describe = |name: String| {
            // A history's writer holds the lock for each frame, so this length ends with a whole one.
            let file = File::open(self.dir.join(&name))?;
            let metadata = file.lock_shared().and_then(|()| file.metadata())?;
            Ok(Listed { name, bytes: metadata.len(), modified: metadata.modified()? })
        };
        names.filter(|name| is_file_of(&self.writer, name)).map(describe).collect()
    }

    fn read(&self, name: &str, from: u64) -> io::Result<Vec<u8>> {
        let name = is_file_of(&self.writer, name).then_some(name).ok_or(io::ErrorKind::NotFound)?;
        let (mut file, mut chunk) = (File::open(self.dir.join(name))?, Vec::new());
        file.seek(SeekFrom::Start(from))?;
        file.take(CHUNK_BYTES).read_to_end(&mut chunk).map(|_| chunk)
    }
}

fn is_file_of(writer: &str, name: &str) -> bool {
    name.strip_prefix(writer).is_some_and(|rest| rest.starts_with('.') && !rest.contains('/'))
}

/// A machine's records, as the others see them.
pub struct Remote {
    pub writer: String,
    url: String,
    http: reqwest::Client,
    silent_since: Mutex<Option<Instant>>,
    copied: tokio::sync::Mutex<HashMap<String, Listed>>,
}

impl Remote {
    pub fn new(writer: String, url: String) -> Self {
        Self { writer, url, http: http::client(), silent_since: Mutex::default(), copied: Default::default() }
    }

    /// Waits until the machine has come so far, and gives what it noted then. Fails if it has failed, or is lost.
    pub async fn reached<T: DeserializeOwned>(&self, milestone: Milestone) -> Result<T> {
        loop {
            match tokio::try_join!(self.noted::<String>(Milestone::Failed), self.noted(milestone)) {
                Ok((_, Some(value))) => return Ok(value),
                Ok((Some(reason), _)) => bail!("{} has failed: {reason}", self.writer),
                Err(error) if self.is_lost() => return Err(error.context(format!("{} is lost", self.writer))),
                _ => sleep(POLL).await,
            }
        }
    }

    pub async fn noted<T: DeserializeOwned>(&self, milestone: Milestone) -> Result<Option<T>> {
        self.get_json(&format!("files/{}/0", milestone.file_of(&self.writer))).await
    }

    /// The name of the last milestone that it has reached.
    pub async fn last_milestone(&self) -> Result<Option<String>> {
        let milestones = self.list().await?.into_iter().filter(|file| file.name.ends_with(".milestone"));
        Ok(milestones
            .max_by_key(|file| file.modified)
            .and_then(|file| Some(file.name.rsplit('.').nth(1)?.into())))
    }

    pub async fn latest_samples(&self) -> Result<Vec<Sample>> {
        self.get_json("samples").await?.context("it serves no samples")
    }

    /// Keeps a copy of its records in `dir`, so that they outlast the machine. It never returns.
    pub async fn keep_copying(&self, dir: &Path) {
        loop {
            if let Err(error) = self.copy(dir).await {
                tracing::warn!("cannot copy the records of {}: {error:#}", self.writer);
            }
            sleep(COPY_EVERY).await;
        }
    }

    /// Brings the copy in `dir` up to date. One failed call must not cost a run of hours its verdict.
    pub async fn copy_unless_lost(&self, dir: &Path) -> Result<()> {
        let deadline = Instant::now() + LOST_AFTER;
        loop {
            match self.copy(dir).await {
                Err(_) if Instant::now() < deadline => sleep(POLL).await,
                outcome => return outcome,
            }
        }
    }

    async fn copy(&self, dir: &Path) -> Result<()> {
        let mut copied = self.copied.lock().await;
        for file in self.list().await? {
            if copied.get(&file.name) == Some(&file) || !is_file_of(&self.writer, &file.name) {
                continue;
            }
            let path = dir.join(&file.name);
            if file.name.ends_with(".history") || file.name.ends_with(".jsonl") {
                let mut copy = File::options().create(true).append(true).open(path)?;
                while let from = copy.metadata()?.len()
                    && from < file.bytes
                {
                    let chunk = self.chunk(&file.name, from).await?;
                    block_in_place(|| {
                        copy.write_all(&chunk[..chunk.len().min((file.bytes - from) as usize)])
                    })?;
                }
            } else {
                let whole = self.chunk(&file.name, 0).await?;
                block_in_place(|| whole_file::replace(&path, whole_file::PUBLIC, &whole))?;
            }
            copied.insert(file.name.clone(), file);
        }
        Ok(())
    }

    fn is_lost(&self) -> bool {
        self.silent_since.lock().is_some_and(|since| since.elapsed() > LOST_AFTER)
    }

    async fn list(&self) -> Result<Vec<Listed>> {
        self.get_json("files").await?.context("it lists no files")
    }

    async fn chunk(&self, name: &str, from: u64) -> Result<Vec<u8>> {
        let chunk = self.get(&format!("files/{name}/{from}")).await?;
        chunk.filter(|chunk| !chunk.is_empty()).with_context(|| format!("{name} has shrunk"))
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        Ok(self.get(path).await?.map(|body| serde_json::from_slice(&body)).transpose()?)
    }

    async fn get(&self, path: &str) -> Result<Option<Vec<u8>>> {
        let reply = async {
            let response = self.http.get(format!("{}/{path}", self.url)).timeout(CALL_TIMEOUT).send().await?;
            match response.status() {
                StatusCode::NOT_FOUND => Ok(None),
                _ => Ok(Some(response.error_for_status()?.bytes().await?.into())),
            }
        };
        let (reply, mut silent_since) = (reply.await, self.silent_since.lock());
        *silent_since = reply.is_err().then(|| silent_since.unwrap_or_else(Instant::now));
        reply
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_machine_gives_out_its_own_files_as_they_grow_and_no_others() {
        let [there, here] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut ports, records) = (
            veilpay_localnet::Ports::new("records"),
            Records { dir: there.path().into(), writer: "a".into() },
        );
        let address = ports.take().unwrap();
        records.serve(address, Arc::new(Sampler::new(there.path(), "a"))).await.unwrap();
        fs::write(there.path().join("b.waits.jsonl"), "another's").unwrap();

        let remote = Remote::new("a".into(), format!("http://{address}"));
        for text in ["1\n", "1\n2\n"] {
            ["a.waits.jsonl", "a.json"]
                .iter()
                .for_each(|name| fs::write(there.path().join(name), text).unwrap());
            remote.copy(here.path()).await.unwrap();
            let copies = fs::read_dir(here.path())
                .unwrap()
                .map(|file| fs::read_to_string(file.unwrap().path()).unwrap());
            assert_eq!(copies.collect::<Vec<_>>(), [text; 2]);
        }
        fs::create_dir(there.path().join("a.dir")).unwrap();
        for name in ["b.waits.jsonl", "a.dir%2F..%2Fb.waits.jsonl"] {
            assert!(remote.chunk(name, 0).await.is_err(), "{name}");
        }
        records.note(Milestone::Failed, &"no room").unwrap();
        assert_eq!(
            remote.reached::<()>(Milestone::Running).await.unwrap_err().to_string(),
            "a has failed: no room"
        );
    }
}
