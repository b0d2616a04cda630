//! Registers the dealing key for the next ceremony, and looks after the files of those in use.
//!
//! The backup folder is on another disk, which may be full, replaced or hung. Nothing else waits for it.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{error, info};
use veilpay_chain::Tag;
use veilpay_protocol::B256;
use veilpay_protocol::abi::Committees::{cardOfCall, progressCall, registerCall, sittingCall};

use super::DISK_PATIENCE;
use super::contract::Contract;
use super::keyring::Keyring;

const CHECK_FILES_EVERY: Duration = Duration::from_secs(5);
const ERASE_EVERY: Duration = Duration::from_secs(3600);
/// No point of the curve, so a ceremony deals nothing to it. Zero would mean that the node has never registered.
const NO_KEY: B256 = B256::repeat_byte(0xff);

/// What is wrong with the node's dealing keys, and with its proofs, for `/v1/status` and the metrics.
#[derive(Clone, Default)]
pub struct KeyTrouble(Arc<Mutex<[Option<&'static str>; 2]>>);

impl KeyTrouble {
    pub fn get(&self) -> Option<String> {
        let [of_keys, of_proofs] = *self.0.lock();
        of_keys.or(of_proofs).map(Into::into)
    }

    fn set(&self, trouble: Option<&'static str>) {
        self.replace(0, trouble);
    }

    pub(super) fn set_of_proofs(&self, trouble: Option<&'static str>) {
        self.replace(1, trouble);
    }

    fn replace(&self, kind: usize, trouble: Option<&'static str>) {
        let before = std::mem::replace(&mut self.0.lock()[kind], trouble);
        metrics::gauge!("veilpay_keynode_keys_at_risk").set(u8::from(self.get().is_some()));
        if let Some(trouble) = trouble.filter(|_| before != trouble) {
            error!("{trouble}");
        }
    }
}

pub struct Registration<'a> {
    contract: &'a Contract<'a>,
    keyring: Arc<Keyring>,
    trouble: KeyTrouble,
    /// Once the next key is registered, all that may hold a share, and when the ledger said so.
    in_use: Option<(Vec<B256>, Instant)>,
    checked_at: Option<Instant>,
    /// Until it is registered.
    new_url: Option<String>,
}

impl<'a> Registration<'a> {
    pub fn new(contract: &'a Contract<'a>, keyring: Arc<Keyring>, trouble: KeyTrouble) -> Self {
        trouble.set(None);
        Self {
            contract,
            keyring,
            trouble,
            in_use: None,
            checked_at: None,
            new_url: contract.ctx.config().url_to_register().cloned(),
        }
    }

    pub async fn attend(&mut self) -> Result<()> {
        let (in_use, is_news) = match self.in_use.clone().filter(|(_, at)| at.elapsed() < ERASE_EVERY) {
            Some(_) if self.checked_at.is_some_and(|at| at.elapsed() < CHECK_FILES_EVERY) => return Ok(()),
            Some((in_use, _)) => (in_use, false),
            None => match self.register_the_next_key().await? {
                Some(in_use) => (self.in_use.insert((in_use, Instant::now())).0.clone(), true),
                None => return Ok(()),
            },
        };
        self.checked_at = Some(Instant::now());
        let tidy = move |keyring: &Keyring| {
            let is_backed_up = keyring.refill(&in_use)?;
            if is_news {
                keyring.erase_unused(&in_use, SystemTime::now())?;
            }
            Ok(is_backed_up)
        };
        let unbacked =
            "has no backup of the dealing key for its share; set `backup`, or have the shares refreshed";
        let is_backed_up = self.on_disk(tidy, None).await?;
        self.trouble.set((!is_backed_up).then_some(unbacked));
        Ok(())
    }

    /// Gives the keys in use, once the registration is final.
    async fn register_the_next_key(&mut self) -> Result<Option<Vec<B256>>> {
        let (contract, tag) = (self.contract, Tag::Finalized);
        // A key moves through these three in this order, so none is missed.
        let card = contract.call(&cardOfCall { account: contract.ctx.identity.address() }, tag).await?;
        let latest = contract.ceremony(contract.call(&progressCall, tag).await?.serial, tag).await?;
        let sitting = contract.call(&sittingCall, tag).await?.keyNodes;
        let [latest, sitting] =
            [latest, sitting].map(|it| contract.seat_in(&it).map(|seat| it.dealingKeys[usize::from(seat)]));
        self.new_url.take_if(|url| *url == card.url);
        let (registered, url) = (card.dealingKey, self.new_url.as_ref().unwrap_or(&card.url));

        let must_go = sitting.is_some() && self.keyring.is_spent(registered, sitting);
        let next = move |keyring: &Keyring| keyring.next(registered, sitting);
        let key = self.on_disk(next, must_go.then_some(url)).await?;
        if (key, url) == (registered, &card.url) {
            return Ok(Some([Some(key), latest, sitting].into_iter().flatten().collect()));
        }
        self.register(key, url).await.map(|()| None)
    }

    /// If `work` fails or hangs, and there is a `url`, the node registers that with no key. Whoever has stolen the spent
    /// one would otherwise get a share at every refresh. It costs the node its own, until a refresh after the repair.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Keyring) -> Result<T> + Send + 'static,
        url: Option<&str>,
    ) -> Result<T> {
        let give_up = async || {
            self.trouble.set(Some(
                "cannot keep its dealing keys on its own disk and its backup disk; its log says why",
            ));
            match url {
                Some(url) => self.register(NO_KEY, url).await,
                None => Ok(()),
            }
        };
        let keyring = self.keyring.clone();
        let mut working = pin!(spawn_blocking(move || work(&keyring)));
        loop {
            match timeout(DISK_PATIENCE, &mut working).await.ok().transpose()? {
                Some(Ok(done)) => return Ok(done),
                Some(Err(error)) => return give_up().await.and(Err(error)),
                // It waits on, so that a disk which hangs holds only one thread.
                None => {
                    let withdrawal = give_up().await.err();
                    error!(?withdrawal, "a disk with dealing keys does not answer");
                }
            }
        }
    }

    async fn register(&self, key: B256, url: &str) -> Result<()> {
        let newest = cardOfCall { account: self.contract.ctx.identity.address() };
        let newest = self.contract.call(&newest, Tag::Head).await?;
        if (key, url) != (newest.dealingKey, &newest.url) {
            info!(%key, url, "registering");
            self.contract.send(&registerCall { dealingKey: key, url: url.into() }, 0).await?;
        }
        Ok(())
    }
}
