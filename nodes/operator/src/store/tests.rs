//! The store as a whole. In tests its files are small, so that a short history has many of each kind.

mod buckets;
mod packing;
mod s3_server;

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use veilpay_protocol::{B256, Digest, Vote, checkpoint::Tree};
use veilpay_scheduler::SETTLED;

use super::*;

fn open(folder: &Path) -> Store {
    Store::open(&Integrity::new(&folder.join("store")), "a network").unwrap()
}

fn block(number: u64) -> BlockId {
    BlockId { number, hash: B256::repeat_byte(number as u8) }
}

fn batch(number: u64) -> BatchId {
    BatchId::new(number, Tier::Covered)
}

fn record(serial: u64) -> Record {
    let handle = Handle(alloy_primitives::keccak256(serial.to_be_bytes()));
    Record {
        handle,
        rejected: serial.is_multiple_of(7),
        ciphertext: handle.0.repeat(2 + 2 * (serial as usize / 20 % 8)).into(),
    }
}

fn put(store: &Store, number: u64, serials: Range<u64>) {
    serials.for_each(|serial| store.0.loose.put(block(number).into(), &record(serial)));
}

fn pack(store: &Store, number: u64, serials: Range<u64>) -> CompleteBatch {
    let handles = serials.map(|serial| record(serial).handle).collect();
    store.pack_now(&Listing { block: block(number), tier: Tier::Covered, handles }).unwrap()
}

/// Block `n` has these serials.
fn of_block(number: u64) -> Range<u64> {
    300 * number..300 * (number + 1)
}

fn fill(store: &Store, blocks: Range<u64>) {
    for number in blocks {
        put(store, number, of_block(number));
        pack(store, number, of_block(number));
        SETTLED.put(&mut store.clone(), (), &block(number));
        if number % 4 == 3 {
            store.save_all().unwrap();
        }
    }
}

/// It must not have wrong bytes.
fn has(store: &Store, serial: u64) -> bool {
    let Record { handle, rejected, ciphertext } = record(serial);
    let row = store
        .row(handle)
        .unwrap()
        .inspect(|row| assert_eq!((row.rejected, &row.ciphertext), (rejected, &ciphertext)));
    assert_eq!(store.value(handle).unwrap(), row.as_ref().map(|_| ciphertext));
    row.is_some()
}

fn assert_packed(store: &Store, number: u64, serials: Range<u64>) {
    let vote = |it: Record| Vote { handle: it.handle, digest: Digest::of(&it.ciphertext) };
    let manifest: Vec<_> = serials.clone().map(record).map(vote).collect();
    let tree = Tree::new(&manifest);
    assert_eq!(store.packs().complete(batch(number)).unwrap().unwrap().root, tree.root());
    let pages = (0..).map_while(|page| store.reader().manifest_page(batch(number), page).unwrap());
    assert!(pages.eq(tree.pages(&manifest)));
    for (index, serial) in Vec::from_iter(serials).into_iter().enumerate().rev().step_by(7) {
        let (proof, bytes) = store.reader().proved(record(serial).handle, |_| false).unwrap().unwrap();
        assert_eq!(
            (proof.batch, proof.path, bytes),
            (batch(number), tree.path(index), record(serial).ciphertext)
        );
        assert!(has(store, serial));
    }
}

fn paths(folder: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let mut found: Vec<_> = inside.flat_map(|it| paths(&it).into_iter().chain([it])).collect();
    found.sort();
    found
}

fn bytes_under(folder: &Path) -> u64 {
    paths(folder).iter().filter(|path| path.is_file()).map(|path| path.metadata().unwrap().len()).sum()
}

/// Runs the store beside a peer that has everything, and returns how many values had to be fetched.
fn with_a_peer(store: &Store, read: impl FnOnce() + Send) -> usize {
    let fetched = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        scope.spawn(|| store.run());
        let reader = scope.spawn(read);
        while !reader.is_finished() {
            fetched.fetch_add(repair_next(store), Relaxed);
        }
        store.close();
    });
    fetched.into_inner()
}

/// Returns how many values had to be fetched.
fn repair_next(store: &Store) -> usize {
    std::thread::sleep(Duration::from_millis(1));
    let Some(damaged) = store.packs().next_damaged() else { return 0 };
    let (all, intact) =
        (Vec::from_iter(of_block(damaged.batch().block.number).map(record)), store.packs().salvage(&damaged));
    assert!(intact.iter().all(|it| all.contains(it)));
    store.packs().repair(&damaged, &all).unwrap();
    all.len() - intact.len()
}

#[test]
fn a_batch_of_any_size_gives_the_manifest_and_the_paths_of_its_whole_tree() {
    let folder = tempfile::tempdir().unwrap();
    let batches = (1..)
        .zip([1, 15, 16, 17, 33, 100, 4096, 4097, 3 * 4096 + 20])
        .map(|(n, size)| (n, n << 20..(n << 20) + size));
    let store = open(folder.path());
    for (number, serials) in batches.clone() {
        put(&store, number, serials.clone());
        pack(&store, number, serials.clone());
        assert_packed(&store, number, serials);
    }
    store.save_all().unwrap();
    drop(store);
    let store = open(folder.path());
    store.save_all().unwrap();
    batches.for_each(|(number, serials)| assert_packed(&store, number, serials));
    assert!(!has(&store, 0) && store.packs().complete(batch(0)).unwrap().is_none());
}

#[test]
fn a_handle_of_many_batches_is_proved_by_the_only_one_that_is_recorded_and_hides_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 0, 0..3000);
    pack(&store, 0, 0..3000);
    (1..2000).for_each(|number| _ = pack(&store, number, 0..1));
    for _is_on_disk in [false, true] {
        for recorded in [0, 777, 1999].map(batch) {
            let proved = store.reader().proved(record(0).handle, |it| it != recorded).unwrap();
            assert_eq!(proved.unwrap().0.batch, recorded, "the proof leads to no checkpoint");
        }
        assert!(store.reader().proved(record(0).handle, |_| true).unwrap().is_some());
        assert!((0..3000).all(|serial| has(&store, serial)));
        store.save_all().unwrap();
    }
}

#[test]
fn a_repeat_is_proved_by_its_own_batch_while_the_first_is_unfinished() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    put(&store, 1, 0..2);
    let repeat = pack(&store, 2, 0..1);
    for _ in 0..2 {
        let (proof, _) = store.reader().proved(record(0).handle, |it| it == batch(1)).unwrap().unwrap();
        assert_eq!((proof.batch, proof.root(record(0).handle)), (batch(2), repeat.root));
        pack(&store, 1, 0..2);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_start_and_a_look_up_read_only_a_few_pages_of_a_long_history() {
    let bytes_read = || -> u64 {
        let io = fs::read_to_string("/proc/thread-self/io").unwrap();
        io.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    };
    let folder = tempfile::tempdir().unwrap();
    fill(&open(folder.path()), 0..668);

    let before = bytes_read();
    let store = open(folder.path());
    store.save_all().unwrap();
    store.check_tables().unwrap();
    let (to_start, history) = (bytes_read() - before, bytes_under(&folder.path().join("values")));
    assert!(to_start < history / 100, "a start read {to_start} of {history} bytes");

    let before = bytes_read();
    (0..1000).for_each(|step| assert_eq!(has(&store, 401 * step), step < 500));
    let each = (bytes_read() - before) / 2000;
    assert!(each < 32 << 10, "each look-up read {each} bytes");
}

#[test]
fn the_log_of_loose_values_does_not_grow_with_history_though_some_wait_for_ever() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, waiting, abandoned) = (open(folder.path()), 1 << 20, 2 << 20);
    for number in 0..100 {
        put(&store, 1000, waiting + number..waiting + number + 1);
        put(&store, 1001, abandoned + number..abandoned + number + 1);
        fill(&store, number..number + 1);
        store.discard(block(1001).into());
        store.save_all().unwrap();
    }
    assert!((0..100).all(|number| has(&store, waiting + number) && !has(&store, abandoned + number)));
    assert_eq!(store.homes(), [block(1000).into()].into());
    let kept = bytes_under(&folder.path().join("values/loose"));
    assert!(kept < 2 << 20, "the log holds {kept} bytes for 100 values");
}

/// A power cut keeps any part of what was not synced. Each trial ends the store after another step of a sync.
#[test]
fn a_crash_at_any_step_loses_nothing_and_a_power_cut_nothing_that_the_tables_rely_on() {
    let steps: [fn(&Inner) -> io::Result<()>; 3] = [
        |store| store.packed.catalog.sync(),
        |store| store.packed.sync(),
        |store| store.tables.commit((store.packed.catalog.seed, store.packed.catalog.len())),
    ];
    for (taken, is_power_cut) in (0..=steps.len()).flat_map(|taken| [(taken, false), (taken, true)]) {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        fill(&store, 0..7);
        put(&store, 7, of_block(7));
        pack(&store, 7, of_block(7));
        put(&store, 8, of_block(8));
        store.0.loose.write().unwrap();
        steps[..taken].iter().for_each(|step| step(&store.0).unwrap());
        drop(store);
        for (file, keeps) in
            paths(&folder.path().join("values/loose")).iter().zip([0, 1000, 30_000].iter().cycle())
        {
            if is_power_cut {
                record::open_to_write(file).unwrap().set_len(*keeps).unwrap();
            }
        }

        let store = open(folder.path());
        store.save_all().unwrap();
        let settled = SETTLED.get(&store, ()).unwrap().unwrap().number;
        assert_eq!(settled, if taken == steps.len() { 6 } else { 3 });
        (0..=settled).for_each(|number| assert_packed(&store, number, of_block(number)));
        assert!((0..of_block(8).end).all(|serial| has(&store, serial) || is_power_cut));
        fill(&store, settled + 1..12);
        (0..12).for_each(|number| assert_packed(&store, number, of_block(number)));
    }
}

/// The disk wrote the last sectors of a write, and not the first.
#[test]
fn a_power_cut_that_leaves_a_hole_among_the_catalogs_new_entries_costs_only_their_packs() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    fill(&store, 0..4);
    for number in 4..14 {
        put(&store, number, of_block(number));
        pack(&store, number, of_block(number));
    }
    store.0.packed.catalog.sync().unwrap();
    drop(store);
    let catalog = record::open_to_write(&folder.path().join("values/catalog")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&catalog, &[0; 512], 1024).unwrap();

    let store = open(folder.path());
    store.save_all().unwrap();
    assert_eq!(SETTLED.get(&store, ()).unwrap(), Some(block(3)));
    (0..7).for_each(|number| assert_packed(&store, number, of_block(number)));
}

#[test]
fn a_damaged_page_is_found_unasked_and_only_its_values_are_fetched() {
    let folder = tempfile::tempdir().unwrap();
    fill(&open(folder.path()), 0..8);
    let segment = folder.path().join("values/segments/0");
    let intact = fs::read(&segment).unwrap();
    fs::write(&segment, [&intact[..409_600], &[0; 4096], &intact[413_696..]].concat()).unwrap();
    let store = open(folder.path());
    let fetched = with_a_peer(&store, || store.packs().scrub_once(|_| Ok(())).unwrap());
    assert!((1..=64).contains(&fetched), "{fetched} values were fetched");
    assert!(fs::read(segment).unwrap() == intact);
}

/// Whatever the tables then claim must be there. What they do not claim, the operator copies like any skipped block.
#[test]
fn no_damage_to_any_file_or_folder_makes_the_store_answer_wrongly_or_lack_a_value_in_silence() {
    const BLOCKS: u64 = 24;
    let is_of_values = |path: &Path| path.iter().any(|part| part == "values");
    let pristine = tempfile::tempdir().unwrap();
    let store = open(pristine.path());
    put(&store, BLOCKS, of_block(BLOCKS));
    fill(&store, 0..BLOCKS);
    drop(store);
    let names: Vec<_> = paths(pristine.path())
        .iter()
        .map(|it| it.strip_prefix(pristine.path()).unwrap().to_owned())
        .collect();

    let mut rng = StdRng::seed_from_u64(0);
    for (name, kind) in
        names.iter().flat_map(|name| (0..if is_of_values(name) { 4 } else { 1 }).map(move |it| (name, it)))
    {
        let folder = tempfile::tempdir().unwrap();
        for name in &names {
            let (from, to) = (pristine.path().join(name), folder.path().join(name));
            if from.is_dir() { fs::create_dir(to) } else { fs::copy(from, to).map(drop) }.unwrap();
        }
        let path = folder.path().join(name);
        match fs::read(&path) {
            _ if kind == 0 => fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap(),
            Ok(mut bytes) => {
                let at = rng.gen_range(0..bytes.len());
                match kind {
                    1 => bytes[at] ^= 1 << rng.gen_range(0..8),
                    2 => bytes.iter_mut().skip(at).take(4096).for_each(|byte| *byte = 0),
                    _ => bytes.truncate(at),
                }
                fs::write(&path, bytes).unwrap();
            }
            Err(_) => continue,
        }

        let start = || {
            let integrity = Integrity::new(&folder.path().join("store"));
            integrity.discard_if_marked().unwrap();
            let store =
                Store::open(&integrity, "a network").ok().filter(|store| store.check_tables().is_ok());
            store.iter().for_each(|store| {
                with_a_peer(store, || {
                    if store.packs().scrub_once(|_| Ok(())).is_ok() {
                        let claimed = SETTLED.get(store, ()).unwrap().map_or(0, |block| block.number + 1);
                        (0..claimed).for_each(|number| assert_packed(store, number, of_block(number)));
                        (0..=BLOCKS).flat_map(of_block).step_by(11).for_each(|serial| _ = has(store, serial));
                        assert!(
                            claimed == BLOCKS
                                || !is_of_values(name)
                                || ["values", "catalog"].iter().any(|it| name.ends_with(it))
                        );
                    }
                });
            });
            assert!(store.is_some() || integrity.is_marked(), "{name:?}");
            !integrity.is_marked()
        };
        assert!((0..BLOCKS).any(|_| start()), "it never recovers from damage {kind} to {name:?}");
    }
}

#[test]
fn a_pack_that_is_given_up_takes_only_its_damaged_neighbours_with_it() {
    type Harm = (&'static str, fn(&Store, u32) -> u64, usize);
    let in_segment: Harm = ("segments/0", |store, number| store.packs().pack(number).unwrap().offset, 100);
    let in_catalog: Harm = ("catalog", |_, number| 128 * (u64::from(number) + 1), 8);
    for (file, place_of, length) in [in_segment, in_catalog] {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        fill(&store, 0..24);
        let file = record::open_to_write(&folder.path().join("values").join(file)).unwrap();
        for place in [2, 3, 4].map(|number| place_of(&store, number)) {
            std::os::unix::fs::FileExt::write_all_at(&file, &vec![0xff; length], place).unwrap();
        }
        store.packs().forgo_repairs();
        store.value(record(of_block(3).start).handle).unwrap_err();
        drop(store);

        // The tables go even if their mark is lost.
        let store = open(folder.path());
        store.save_all().unwrap();
        assert_eq!(SETTLED.get(&store, ()).unwrap(), None);
        (0..2).chain(5..24).for_each(|number| assert_packed(&store, number, of_block(number)));
        assert!((2..5).all(
            |it| !store.is_packed(block(it), Tier::Covered).unwrap() && !has(&store, of_block(it).start)
        ));
        store.packs().scrub_once(|_| Ok(())).unwrap();
        fill(&store, 2..5);
        (0..24).for_each(|number| assert_packed(&store, number, of_block(number)));
    }
}

#[test]
fn the_values_of_another_network_are_refused_and_kept_even_without_their_tables() {
    let folder = tempfile::tempdir().unwrap();
    fill(&open(folder.path()), 0..4);
    fs::remove_dir_all(folder.path().join("store")).unwrap();
    let before = bytes_under(&folder.path().join("values"));
    let error = Store::open(&Integrity::new(&folder.path().join("store")), "another network").err().unwrap();
    assert!(error.is::<BadConfig>() && bytes_under(&folder.path().join("values")) == before, "{error}");
}

#[test]
fn a_link_to_the_values_is_kept_while_their_disk_is_away_and_when_they_are_begun_anew() {
    let folder = tempfile::tempdir().unwrap();
    let [link, disk, away] = ["values", "disk", "away"].map(|name| folder.path().join(name));
    fill(&open(folder.path()), 0..4);
    fs::rename(&link, &away).unwrap();
    fs::create_dir(&disk).and_then(|()| std::os::unix::fs::symlink(&disk, &link)).unwrap();
    let error = Store::open(&Integrity::new(&folder.path().join("store")), "a network").err().unwrap();
    assert!(error.to_string().contains("mount its disk"), "{error}");

    fs::rename(&away, &disk).unwrap();
    assert_eq!(SETTLED.get(&open(folder.path()), ()).unwrap(), Some(block(3)));
    fs::write(disk.join("catalog"), [0; 128]).unwrap();
    assert!(!has(&open(folder.path()), 0) && link.is_symlink());

    fill(&open(folder.path()), 0..4);
    fs::remove_file(disk.join("catalog")).unwrap();
    assert!(!has(&open(folder.path()), 0) && link.is_symlink());
}

#[test]
fn a_pack_of_a_block_that_the_ledger_no_longer_has_is_not_taken_for_the_new_blocks() {
    let folder = tempfile::tempdir().unwrap();
    let (store, rival) = (open(folder.path()), BlockId { number: 2, hash: B256::repeat_byte(0xff) });
    fill(&store, 0..4);
    assert!(!store.is_packed(rival, Tier::Covered).unwrap());
    store
        .pack_now(&Listing { block: rival, tier: Tier::Covered, handles: vec![record(0).handle] })
        .unwrap_err();
    drop(store);
    let store = open(folder.path());
    store.save_all().unwrap();
    assert_eq!([1, 2].map(|number| store.packs().complete(batch(number)).unwrap().is_some()), [true, false]);
}

/// If this fails, the stores of a release no longer open. Raise the catalog's format, and write a migration.
#[test]
fn the_files_of_values_have_the_bytes_of_format_1() {
    let folder = tempfile::tempdir().unwrap();
    let (values, network) = (folder.path().join("values"), alloy_primitives::keccak256("a network"));
    let mut header = veilpay_protocol::wire::encode(&(1u8, network, 7u64));
    header.resize(120, 0);
    record::append_checksum(&mut header, 0, 0);
    fs::create_dir(&values).and_then(|()| fs::write(values.join("catalog"), header)).unwrap();
    let store = open(folder.path());
    fill(&store, 0..4);
    put(&store, 4, 1200..1210);
    store.0.loose.write().unwrap();

    let line = |path: &PathBuf| {
        let hash = alloy_primitives::keccak256(fs::read(path).ok()?);
        Some(format!("{} {}", path.strip_prefix(&values).unwrap().display(), &hash.to_string()[..18]))
    };
    let pinned = [
        "catalog 0x610ba10b0cf9ff0b",
        "index/0-4-1204-6 0x85900ba5b087c46c",
        "loose/7 0xa4db6ae4d1732b82",
        "segments/0 0xa01de39a2c0488d8",
    ];
    assert_eq!(Vec::from_iter(paths(&values).iter().filter_map(line)), pinned);
}

/// If this fails, raise the catalog's `FORMAT`, and migrate the stores of the old one.
#[test]
fn the_bytes_of_the_files_change_only_with_their_format() {
    let dir = tempfile::tempdir().unwrap();
    let (values, format, seed) = (dir.path().join("values"), 1_u8, 7_u64);
    let mut header =
        veilpay_protocol::wire::encode(&(format, alloy_primitives::keccak256("a network"), seed));
    header.resize(120, 0);
    record::append_checksum(&mut header, 0, 0);
    fs::create_dir(&values).and_then(|()| fs::write(values.join("catalog"), header)).unwrap();
    let store = open(dir.path());
    fill(&store, 0..4);
    put(&store, 4, of_block(4));
    store.0.loose.write().unwrap();
    let describe = |path: PathBuf| {
        let hash = xxhash_rust::xxh3::xxh3_64(&fs::read(&path).ok()?);
        Some(format!("{} {hash:x}", path.strip_prefix(&values).unwrap().display()))
    };
    assert_eq!(
        Vec::from_iter(paths(&values).into_iter().filter_map(describe)),
        [
            "catalog fbbb91cfbcac208a",
            "index/0-4-1204-6 77760a5ff0988861",
            "loose/7 e4624b1268bea3be",
            "loose/8 1b3971442126d281",
            "segments/0 4c2bb951bfabeae0"
        ]
    );
}
