use std::{fs, path::Path};

use veilpay_node::BadConfig;

use super::*;

impl Tables {
    fn in_folder(path: &Path) -> anyhow::Result<Self> {
        Self::open(&Integrity::new(&path.join("store")), "a network")
    }
}

/// It runs itself again with no room for any file, so that its first write is met with a signal.
#[test]
fn a_store_whose_creation_was_killed_opens() {
    if let Some(path) = std::env::var_os("DOOMED_STORE") {
        return drop(Tables::in_folder(path.as_ref()));
    }
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path();
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", r#"ulimit -c 0; ulimit -f 0; exec "$0" whose_creation_was_killed"#]);
    let ending = shell.arg(std::env::current_exe().unwrap()).env("DOOMED_STORE", path).output().unwrap();
    assert_eq!(ending.status.code(), None, "it was not killed");
    Tables::in_folder(path).unwrap();
}

#[test]
fn a_store_of_another_version_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    Tables::in_folder(folder.path()).unwrap().keyspace.insert(FORMAT_KEY, [FORMAT + 1]).unwrap();
    let error = Tables::in_folder(folder.path()).err().unwrap();
    assert!(error.is::<BadConfig>() && format!("{error:#}").contains("empty data folder"), "{error}");
}

#[test]
fn a_store_of_another_network_is_refused_and_kept() {
    let folder = tempfile::tempdir().unwrap();
    let integrity = Tables::in_folder(folder.path()).unwrap().integrity.clone();
    let error = Tables::open(&integrity, "another network").err().unwrap();
    assert!(error.is::<BadConfig>() && format!("{error:#}").contains("another network"), "{error}");
    assert!(!integrity.is_marked());
}

#[test]
fn a_deleted_lock_file_costs_no_store() {
    let folder = tempfile::tempdir().unwrap();
    drop(Tables::in_folder(folder.path()).unwrap());
    fs::remove_file(folder.path().join("store/lock")).unwrap();
    Tables::in_folder(folder.path()).unwrap().check().unwrap();
}

/// One of these bits would have the database ask for 140 GB, and abort.
#[test]
fn a_flipped_bit_in_a_list_of_files_condemns_the_store() {
    let folder = tempfile::tempdir().unwrap();
    let integrity = Tables::in_folder(folder.path()).unwrap().integrity.clone();
    let list = integrity.folder().join("keyspaces/1/v0");
    let intact = fs::read(&list).unwrap();
    for at in 0..intact.len() {
        let mut bytes = intact.clone();
        bytes[at] ^= 0x80;
        fs::write(&list, bytes).unwrap();
        let integrity = Integrity::new(integrity.folder());
        assert!(Tables::open(&integrity, "a network").is_err() && integrity.is_damaged(), "byte {at}");
    }
}

#[test]
fn a_read_that_the_disk_fails_costs_the_store_only_if_the_next_start_fails_too() {
    let folder = tempfile::tempdir().unwrap();
    let start = || Tables::in_folder(folder.path()).unwrap();
    let fail = |store: Tables| {
        let integrity = store.integrity.clone();
        integrity.judge(fjall::Error::Io(rustix::io::Errno::IO.into()));
        assert!(integrity.is_damaged() && integrity.is_worth_restarting());
        integrity.is_marked()
    };
    assert!(!fail(start()), "one error may pass");
    start().check().unwrap();
    assert!(!fail(start()), "the store has been found whole since");
    assert!(fail(start()));
}

#[test]
fn a_machine_that_is_short_of_something_costs_no_store() {
    use rustix::io::Errno;
    let folder = tempfile::tempdir().unwrap();
    let integrity = Integrity::new(&folder.path().join("store"));
    for errno in [Errno::MFILE, Errno::NOMEM, Errno::NOSPC, Errno::ACCESS, Errno::ROFS] {
        integrity.judge(fjall::Error::Io(errno.into()));
        integrity.judge(fjall::Error::Storage(io::Error::from(errno).into()));
    }
    assert!(!integrity.is_damaged() && !integrity.is_marked());
}

#[test]
fn writes_are_read_at_once_and_after_a_restart() {
    let (folder, value) = (tempfile::tempdir().unwrap(), Bytes::from(vec![2; 1000]));
    let holds_the_writes = |tables: &Tables| {
        assert_eq!(tables.get(b"a kept").unwrap().as_ref(), Some(&value));
        assert_eq!(tables.get(b"a removed").unwrap(), None);
    };
    let tables = Tables::in_folder(folder.path()).unwrap();
    tables.set(b"a removed".into(), Some(value.clone()));
    tables.commit((0, 0)).unwrap();
    tables.set(b"a removed".into(), None);
    tables.set(b"a kept".into(), Some(value.clone()));
    tables.set(b"b".into(), Some(value.clone()));
    holds_the_writes(&tables);

    tables.commit((0, 0)).unwrap();
    drop(tables);
    let tables = Tables::in_folder(folder.path()).unwrap();
    holds_the_writes(&tables);
    assert_eq!(tables.keys(b"a").unwrap(), [b"a kept"]);
    tables.check().unwrap();
    assert!(tables.is_whole());
}

/// The end of a flush lets a new snapshot see a batch that is only half written.
#[test]
fn a_store_that_is_checked_while_it_is_written_and_flushed_is_whole() {
    let folder = tempfile::tempdir().unwrap();
    let tables = Tables::in_folder(folder.path()).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 0..300u32 {
                let entry = |serial: u32| (serial.to_be_bytes().into(), Some(round.to_string().into()));
                tables.keyspace.rotate_memtable().unwrap();
                tables.write(&(0..2000).map(entry).collect()).unwrap();
            }
        });
        while !writer.is_finished() {
            tables.check().unwrap();
        }
    });
}

/// Each write goes past the checksum, as the loss of a part of a journal does.
#[test]
fn one_entry_that_is_lost_outdated_or_back_from_the_dead_condemns_the_store() {
    let damages: [fn(&Keyspace) -> fjall::Result<()>; 4] = [
        |keyspace| keyspace.remove("kept"),
        |keyspace| keyspace.insert("kept", "old"),
        |keyspace| keyspace.insert("removed", "old"),
        |keyspace| keyspace.remove(CHECKSUM_KEY),
    ];
    for damage in damages {
        let folder = tempfile::tempdir().unwrap();
        let tables = Tables::in_folder(folder.path()).unwrap();
        ["kept", "removed"].into_iter().for_each(|key| tables.set(key.into(), Some("old".into())));
        tables.commit((0, 0)).unwrap();
        tables.set("kept".into(), Some("new".into()));
        tables.set("removed".into(), None);
        tables.commit((0, 0)).unwrap();
        tables.check().unwrap();

        damage(&tables.keyspace).unwrap();
        drop(tables);
        let tables = Tables::in_folder(folder.path()).unwrap();
        assert!(!tables.is_whole(), "they have not been checked");
        tables.check().unwrap_err();
        let integrity = tables.integrity.clone();
        drop(tables);
        assert!(integrity.is_damaged() && integrity.discard_if_marked().unwrap());
        assert_eq!(Tables::in_folder(folder.path()).unwrap().get(b"kept").unwrap(), None);
    }
}
