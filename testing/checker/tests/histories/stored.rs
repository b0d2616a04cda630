//! Histories on disk, whole and damaged.

use std::fs;
use std::path::Path;

use proptest::prelude::*;
use veilpay_checker::{Entry, Gap, History, HistoryError, Record, Recorder, Released, Verdict, Way, check};

use crate::story::{Story, edit};

fn save(dir: &Path, name: &str, entries: &[Entry]) -> Recorder {
    let recorder = Recorder::create(dir, name).unwrap();
    entries.iter().for_each(|entry| recorder.record_at(entry.at_ms, entry.record.clone()));
    recorder.flush().unwrap();
    recorder
}

#[test]
fn the_files_of_several_writers_make_one_history() {
    let (dir, story) = (tempfile::tempdir().unwrap(), Story::honest());
    let is_share = |entry: &Entry| matches!(entry.record, Record::Shares { .. });
    let (shares, rest): (Vec<_>, Vec<_>) = story.entries.iter().cloned().partition(is_share);
    save(dir.path(), "front", &shares);
    save(dir.path(), "load", &rest);
    assert_eq!(check(&History::load(dir.path()).unwrap()), story.verdict());
}

#[test]
fn a_torn_last_frame_is_not_checked_and_damage_is_an_error() {
    let (dir, story) = (tempfile::tempdir().unwrap(), Story::honest());
    let recorder = save(dir.path(), "load", &story.entries);
    recorder.record(Record::Ended { can_accept: false, can_answer: false });
    recorder.flush().unwrap();
    let path = dir.path().join("load.history");
    let mut bytes = fs::read(&path).unwrap();

    bytes.pop();
    fs::write(&path, &bytes).unwrap();
    let torn = Verdict { not_checked: [(Gap::TornFile, 1)].into(), ..story.verdict() };
    assert_eq!(check(&History::load(dir.path()).unwrap()), torn);

    bytes[60] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert!(matches!(History::load(dir.path()), Err(HistoryError::Unreadable { .. })));
}

#[test]
fn the_file_of_a_front_that_was_killed_between_two_frames_is_not_clean() {
    let (dir, killed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let front = Recorder::create(dir.path(), "front").unwrap();
    fs::copy(dir.path().join("front.history"), killed.path().join("front.history")).unwrap();
    let released =
        vec![Released { request: Default::default(), way: Way::Ledger, block: 2, digests: vec![] }];
    front.record(Record::Shares { key_node: 3, finalized: 3, tampered: false, released });
    front.flush().unwrap();
    let [whole, cut] = [dir, killed].map(|dir| {
        save(dir.path(), "load", &Story::honest().entries);
        check(&History::load(dir.path()).unwrap())
    });
    assert_eq!((whole.violations.leaked, whole.not_checked.len()), (1, 0));
    assert_eq!(cut.not_checked, [(Gap::TornFile, 1)].into());
}

#[test]
fn a_damaged_length_does_not_hide_the_rest_of_a_fronts_file() {
    let dir = tempfile::tempdir().unwrap();
    save(dir.path(), "load", &Story::honest().entries);
    let (front, path) = (save(dir.path(), "front", &[]), dir.path().join("front.history"));
    let mut lengths_at = Vec::new();
    for frame in 0..4 {
        lengths_at.push(fs::read(&path).unwrap().len());
        front.record(Record::Note { text: format!("frame {frame}") });
        front.flush().unwrap();
    }
    assert!(check(&History::load(dir.path()).unwrap()).is_clean());

    let whole = fs::read(&path).unwrap();
    for (at, bit) in lengths_at.into_iter().flat_map(|at| (0..32).map(move |bit| (at, bit))) {
        let mut bytes = whole.clone();
        bytes[at + bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, bytes).unwrap();
        assert!(History::load(dir.path()).is_err(), "bit {bit} of the length at {at}");
    }
}

#[test]
fn an_empty_folder_is_not_a_clean_history() {
    assert!(matches!(History::load(tempfile::tempdir().unwrap().path()), Err(HistoryError::Empty(_))));
}

proptest! {
    #[test]
    fn damaged_logs_and_calls_never_panic(at: prop::sample::Index, byte: u8, keep: prop::sample::Index, cut: bool) {
        let damage = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            *at.get_mut(&mut bytes) = byte;
            bytes.truncate(if cut { keep.index(bytes.len()) } else { bytes.len() });
            bytes.into()
        };
        let mut story = Story::honest();
        edit!(story, Record::Block(block) => block.logs.iter_mut().for_each(|log| log.data = damage(&log.data)));
        edit!(story, Record::Certificate { calldata } => *calldata = damage(calldata));
        story.verdict();
    }
}
