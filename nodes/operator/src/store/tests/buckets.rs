//! A store with a window. Its rounds are played by hand, so no test depends on a timer.

use std::os::unix::fs::MetadataExt;

use futures::executor::block_on;

use super::{s3_server::S3Server, *};
use crate::{settings::BucketSettings, store::window::Rounds};

/// Of 100 KB each, which is also a segment.
const BLOCKS: u64 = 40;
const WINDOW_GB: f64 = 0.001;
const SLOW: &str = "cannot read its bucket well: it takes over 2s to answer";

struct Rig {
    folder: tempfile::TempDir,
    settings: BucketSettings,
    store: Store,
    rounds: Rounds,
}

impl Rig {
    fn new(settings: impl FnOnce(&Path) -> BucketSettings) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let settings = settings(folder.path());
        Self { store: open_on(folder.path(), &settings), folder, settings, rounds: Rounds::default() }
    }

    /// It has a history of four windows.
    fn on_a_folder() -> Self {
        let mut rig = Self::new(in_a_folder);
        rig.pay(0..BLOCKS, &[]);
        rig
    }

    fn pay(&mut self, blocks: Range<u64>, operands: &[u64]) {
        for number in blocks {
            let handles = Vec::from_iter(operands.iter().map(|&serial| record(serial).handle));
            assert!(self.store.values(&handles).unwrap().iter().all(Option::is_some), "in block {number}");
            fill(&self.store, number..number + 1);
            self.tend();
        }
    }

    fn tend(&mut self) {
        self.store.save_all().unwrap();
        self.store.packs().tend_window(self.store.window().unwrap(), &mut self.rounds);
    }

    /// With a peer that has everything. Returns how many values that gave.
    fn tend_and_repair(&mut self) -> usize {
        let (store, mut fetched) = (self.store.clone(), 0);
        std::thread::scope(|scope| {
            let tending = scope.spawn(|| self.tend());
            while !tending.is_finished() {
                fetched += repair_next(&store);
            }
        });
        fetched
    }

    fn restart(self) -> Self {
        let Self { folder, settings, store, .. } = self;
        drop(store);
        let store = open_on(folder.path(), &settings);
        store.save_all().unwrap();
        Self { folder, settings, store, rounds: Rounds::default() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn local_bytes(&self) -> u64 {
        let files = ["segments", "kept", "used"].map(|name| paths(&self.path("values").join(name)));
        files.concat().iter().map(|path| path.metadata().unwrap().blocks() * 512).sum()
    }

    fn trouble(&self) -> String {
        self.store.window().unwrap().trouble().unwrap_or_default()
    }

    fn object(&self, segment: u32) -> String {
        format!("{}/{segment}-0", self.store.window().unwrap().status().folder)
    }

    fn presence(&self, serial: u64) -> Presence {
        self.store.ask_back(record(serial).handle).unwrap()
    }

    /// `None` if the bucket does not give it.
    fn read<T>(&self, read: impl Fn(&Reader) -> io::Result<T>) -> Option<T> {
        let reader = self.store.reader();
        loop {
            let (outcome, lacks) = (read(&reader).unwrap(), reader.take_lack());
            if !block_on(reader.wait()) {
                return (!lacks).then_some(outcome);
            }
        }
    }

    /// Whatever it gives must be right.
    fn gives(&self, number: u64) -> bool {
        let records = Vec::from_iter(of_block(number).map(record));
        let vote = |it: &Record| Vote { handle: it.handle, digest: Digest::of(&it.ciphertext) };
        let (manifest, handles): (Vec<_>, Vec<_>) = records.iter().map(|it| (vote(it), it.handle)).unzip();
        let tree = Tree::new(&manifest);
        let found = self.read(|it| it.records(&handles, false));
        let found = found.map(|found| assert!(found.into_iter().filter_map(Found::here).eq(records.clone())));
        let page = self.read(|it| it.manifest_page(batch(number), 0));
        let page = page.map(|page| assert_eq!(page, tree.pages(&manifest).next()));
        let proof = self.read(|it| it.proved(handles[299], |_| false));
        let proof = proof.map(|proved| assert_eq!(proved.unwrap().0.path, tree.path(299)));
        found.and(page).and(proof).is_some()
    }

    fn assert_whole(&self) {
        assert!((0..BLOCKS).all(|number| self.gives(number)));
        assert!(self.local_bytes() <= (WINDOW_GB * 1e9) as u64, "it takes {}", self.local_bytes());
        // On a busy machine any bucket may be slow.
        assert_eq!(self.trouble().replace(SLOW, ""), "");
    }
}

fn open_on(folder: &Path, settings: &BucketSettings) -> Store {
    let bucket = Bucket::new(settings).unwrap();
    Store::open_with(&Integrity::new(&folder.join("store")), "a network", Some(bucket)).unwrap()
}

fn in_a_folder(folder: &Path) -> BucketSettings {
    fs::create_dir(folder.join("bucket")).unwrap();
    without_keys(Some(folder.join("bucket")), None)
}

fn without_keys(folder: Option<PathBuf>, url: Option<&str>) -> BucketSettings {
    let (url, region) = (url.map(Into::into), "us-east-1".into());
    BucketSettings { window_gb: WINDOW_GB, folder, url, region, access_key_id: None, secret_key_file: None }
}

/// Each harm is done through the bucket's own client, so that it fits both kinds.
fn holds_its_window_and_outlasts_changed_objects(mut rig: Rig) {
    rig.pay(0..BLOCKS, &[]);
    assert_eq!((rig.presence(0), rig.presence(1 << 20)), (Presence::Coming, Presence::Absent));
    rig.assert_whole();

    let mut rig = rig.restart();
    let bucket = Bucket::new(&rig.settings).unwrap();
    bucket.put(&rig.object(1), vec![7; 256 << 10].into()).unwrap();
    bucket.put(&rig.object(2), "cut short".into()).unwrap();
    assert_eq!([0, 1, 2, 3].map(|number| rig.gives(number)), [true, false, false, true]);
    assert!(rig.trouble().contains("repairs 2 segments"), "{}", rig.trouble());
    assert_eq!(rig.tend_and_repair(), 600);
    rig.assert_whole();
    rig.restart().assert_whole();
}

#[test]
fn a_plain_folder_holds_all_but_the_window_and_gives_no_wrong_value() {
    holds_its_window_and_outlasts_changed_objects(Rig::new(in_a_folder));
}

#[test]
#[ignore = "it needs SeaweedFS, so `make test-s3` runs it"]
fn an_s3_server_holds_all_but_the_window_and_gives_no_wrong_value() {
    let folder = tempfile::tempdir().unwrap();
    let server = S3Server::start(&folder.path().join("server"));
    holds_its_window_and_outlasts_changed_objects(Rig::new(|_| server.settings(WINDOW_GB)));

    let mut rig =
        Rig::new(|_| BucketSettings { access_key_id: Some("other".into()), ..server.settings(WINDOW_GB) });
    rig.tend();
    assert_eq!(rig.trouble(), "cannot move history to its bucket: it refuses the keys");

    let mut rig = Rig::new(|_| server.settings(WINDOW_GB));
    rig.pay(0..BLOCKS, &[]);
    rig.settings.url = rig.settings.url.map(|url| url + "/emptied");
    let mut rig = rig.restart();
    while !(0..BLOCKS).all(|number| rig.gives(number)) {
        assert!(rig.tend_and_repair() > 0);
    }
    rig.assert_whole();

    let mut rig = rig.restart();
    drop(server);
    assert!(!rig.gives(0) && rig.gives(BLOCKS - 1));
    rig.pay(BLOCKS..BLOCKS + 2, &[]);
    assert!(rig.trouble().contains("cannot read its bucket") && !rig.trouble().contains("repairs"));
}

#[test]
fn an_operand_stays_on_the_disk_for_as_long_as_it_is_used_and_no_longer() {
    let (mut rig, salary) = (Rig::new(in_a_folder), 150);
    rig.pay(0..1, &[]);
    for payday in (1..BLOCKS).step_by(5) {
        rig.pay(payday..payday + 1, &[salary]);
        rig.pay(payday + 1..payday + 5, &[]);
        rig = rig.restart();
    }
    assert_eq!((rig.presence(salary), rig.presence(0)), (Presence::Here, Presence::Coming));
    rig.assert_whole();

    rig.pay(BLOCKS + 1..2 * BLOCKS, &[]);
    assert_eq!(rig.presence(salary), Presence::Coming);
    // The worker comes back.
    rig.read(|it| it.records(&[record(salary).handle], true)).unwrap();
    rig.tend();
    let mut rig = rig.restart();
    fs::remove_dir_all(rig.path("bucket")).unwrap();
    rig.pay(2 * BLOCKS..2 * BLOCKS + 2, &[salary]);
}

#[test]
fn nothing_is_deleted_while_the_bucket_is_away_and_nothing_is_taken_for_lost() {
    let mut rig = Rig::on_a_folder().restart();
    fs::rename(rig.path("bucket"), rig.path("unmounted")).unwrap();
    assert!(!rig.gives(0));
    rig.pay(BLOCKS..2 * BLOCKS, &[of_block(BLOCKS - 1).start]);
    assert!(
        (BLOCKS - 5..2 * BLOCKS).all(|number| rig.gives(number)) && rig.store.window().unwrap().is_overfull()
    );
    let trouble = rig.trouble();
    assert!(["cannot read", "cannot move"].iter().all(|it| trouble.contains(it)), "{trouble}");
    assert!(!trouble.contains("repairs") && !rig.path("bucket").exists());

    fs::rename(rig.path("unmounted"), rig.path("bucket")).unwrap();
    rig.tend();
    rig.assert_whole();
}

#[test]
fn a_read_of_a_bucket_that_hangs_holds_no_thread_and_ends_when_the_store_closes() {
    let rig = Rig::on_a_folder();
    // It takes connections, and never answers.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    fs::write(rig.path("secret"), "secret").unwrap();
    let settings = BucketSettings {
        access_key_id: Some("id".into()),
        secret_key_file: Some(rig.path("secret")),
        ..without_keys(None, Some(&format!("http://{}/history", silent.local_addr().unwrap())))
    };
    let rig = Rig { settings, ..rig }.restart();
    let (reader, newest) = (rig.store.reader(), record(of_block(BLOCKS - 1).start));
    assert_eq!(reader.values(&[record(0).handle, newest.handle]).unwrap(), [None, Some(newest.ciphertext)]);
    assert!(reader.take_lack());
    while !rig.trouble().contains("cannot read") {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(reader.patience(), Duration::ZERO);
    rig.store.close();
    assert!(block_on(reader.wait()));
}

#[test]
fn an_emptied_bucket_is_found_unasked_and_filled_again_within_the_window() {
    let mut rig = Rig::on_a_folder();
    fs::remove_dir_all(rig.path("bucket")).and_then(|()| fs::create_dir(rig.path("bucket"))).unwrap();
    rig.tend();
    assert!(rig.trouble().contains("repairs 1 segments"), "{}", rig.trouble());
    while rig.trouble().contains("repairs") {
        assert_eq!(rig.tend_and_repair(), 300);
        assert!(rig.local_bytes() <= (WINDOW_GB * 1e9) as u64);
    }
    rig.assert_whole();
}

#[test]
fn one_changed_bit_costs_only_the_values_of_its_block_and_swapped_objects_pass_nowhere() {
    let mut rig = Rig::on_a_folder().restart();
    let [first, second, third] = [0, 1, 2].map(|segment| rig.path("bucket").join(rig.object(segment)));
    let mut bytes = fs::read(&first).unwrap();
    bytes[20_000] ^= 1;
    fs::write(first, bytes).unwrap();
    assert!(!rig.gives(0));
    let fetched = rig.tend_and_repair();
    assert!((1..=64).contains(&fetched), "{fetched} values were fetched");

    fs::copy(third, second).unwrap();
    assert!(!rig.gives(1));
    rig.tend_and_repair();
    rig.assert_whole();
}

#[test]
fn what_the_bucket_and_all_peers_have_lost_is_given_up_at_once_and_nothing_else() {
    let rig = Rig::on_a_folder();
    (3..9).for_each(|segment| fs::remove_file(rig.path("bucket").join(rig.object(segment))).unwrap());
    let mut rig = rig.restart();
    assert!(!rig.gives(5));
    rig.store.packs().forgo_repairs();
    rig.tend();

    let mut rig = rig.restart();
    let is_packed = |number| rig.store.is_packed(block(number), Tier::Covered).unwrap();
    assert_eq!(Vec::from_iter((0..BLOCKS).filter(|&it| !is_packed(it))), Vec::from_iter(3..9));
    rig.pay(3..9, &[]);
    (0..2 * BLOCKS).for_each(|_| rig.tend());
    rig.assert_whole();
}

#[test]
fn old_history_that_is_copied_later_displaces_nothing_newer() {
    let mut rig = Rig::new(in_a_folder);
    for number in (0..BLOCKS).rev() {
        rig.store.pack_copy(block(number), &Vec::from_iter(of_block(number).map(record))).unwrap();
        rig.tend();
    }
    assert!((BLOCKS - 8..BLOCKS).all(|number| rig.presence(of_block(number).start) == Presence::Here));
    rig.assert_whole();
}

#[test]
fn a_batch_that_repeats_a_value_which_has_left_is_packed_once_that_is_back() {
    let rig = Rig::on_a_folder();
    let listing = Listing { block: block(BLOCKS), tier: Tier::Covered, handles: vec![record(0).handle] };
    assert!(is_away(&rig.store.pack_now(&listing).unwrap_err()));
    assert_eq!(block_on(rig.store.wanted(Purpose::Operand).take(9)), listing.handles);
    rig.store.put_recalled(&record(0));
    rig.store.pack_now(&listing).unwrap();
    assert_packed(&rig.store, BLOCKS, 0..1);
}

#[test]
fn a_store_without_a_bucket_takes_one_on_and_is_then_refused_without_it() {
    let mut rig = Rig::new(|folder| {
        fill(&open(folder), 0..BLOCKS);
        in_a_folder(folder)
    });
    rig.tend();
    assert_eq!(rig.presence(0), Presence::Coming);
    rig.assert_whole();
    let Rig { folder, store, .. } = rig;
    drop(store);
    let error = Store::open(&Integrity::new(&folder.path().join("store")), "a network").err().unwrap();
    assert!(error.is::<BadConfig>() && format!("{error:#}").contains("[operator.bucket]"), "{error:#}");
}

#[test]
fn no_damage_to_what_the_disk_keeps_of_a_moved_segment_gives_a_wrong_value() {
    for name in ["moved/0", "kept/0", "used/0", "index"] {
        let mut rig = Rig::new(in_a_folder);
        rig.pay(0..1, &[]);
        rig.pay(1..BLOCKS, &[0]);
        let path = rig.path("values").join(name);
        match fs::read(&path) {
            Ok(bytes) => fs::write(path, Vec::from_iter(bytes[1..].iter().map(|it| it ^ 1))).unwrap(),
            Err(_) => fs::remove_dir_all(path).unwrap(),
        }
        let rig = rig.restart();
        with_a_peer(&rig.store, || assert!((0..BLOCKS).all(|number| rig.gives(number)), "{name}"));
    }
}

#[test]
fn a_server_without_both_keys_is_refused_before_any_request() {
    let folder = tempfile::tempdir().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (host, secret) = (listener.local_addr().unwrap(), folder.path().join("secret"));
    fs::write(&secret, "secret").unwrap();
    let with = |url: &str, id: Option<&str>, file: Option<&Path>| BucketSettings {
        access_key_id: id.map(Into::into),
        secret_key_file: file.map(Into::into),
        ..without_keys(None, Some(&url.replace("HOST", &host.to_string())))
    };
    for settings in [
        with("http://HOST/history", None, None),
        with("http://HOST/history", Some("id"), None),
        with("http://HOST/history", None, Some(&secret)),
        with("http://HOST/history", Some(""), Some(&secret)),
        with("http://HOST/history", Some("id"), Some(&folder.path().join("absent"))),
        with("http://HOST", Some("id"), Some(&secret)),
        with("s3://history", Some("id"), Some(&secret)),
        with("http://id:secret@HOST/history", Some("id"), Some(&secret)),
        without_keys(None, None),
    ] {
        let error = Bucket::new(&settings).err().unwrap();
        assert!(error.is::<BadConfig>() && !format!("{error:#}").contains("id:secret"), "{error:#}");
    }
}
