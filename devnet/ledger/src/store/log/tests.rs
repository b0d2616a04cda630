use super::*;

fn read_all(path: &Path) -> Result<(Log, Vec<Vec<u8>>), StoreError> {
    let mut log = Log::open(path, 0)?;
    let mut records = Vec::new();
    while let Some((_, payload)) = log.next_record()? {
        records.push(payload);
    }
    Ok((log, records))
}

/// The bytes of a log with two records, and where the second starts.
fn two_records(path: &Path) -> (Vec<u8>, usize) {
    let (mut log, _) = read_all(path).unwrap();
    let first = log.append(&[1; 32]).unwrap();
    log.append(&[2; 48]).unwrap();
    (std::fs::read(path).unwrap(), first.end() as usize)
}

#[test]
fn a_last_record_cut_at_any_byte_is_dropped_and_the_log_goes_on() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let (bytes, second) = two_records(&path);
    for length in second..bytes.len() {
        std::fs::write(&path, &bytes[..length]).unwrap();
        read_all(&path).unwrap().0.append(&[3; 5]).unwrap();
        assert_eq!(read_all(&path).unwrap().1, [vec![1; 32], vec![3; 5]]);
    }
}

#[test]
fn a_last_record_with_any_sector_unwritten_is_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let (bytes, second) = two_records(&path);
    for hole in (second..bytes.len()).step_by(16) {
        let mut torn = bytes.clone();
        torn[hole..hole + 16].fill(0);
        std::fs::write(&path, torn).unwrap();
        assert_eq!(read_all(&path).unwrap().1, [vec![1; 32]]);
    }
}

#[test]
fn records_inside_a_torn_record_are_not_taken_for_later_ones() {
    let dir = tempfile::tempdir().unwrap();
    // Whoever writes calldata can run a ledger too, and can work out where the bytes will lie.
    let (mut theirs, _) = read_all(&dir.path().join("theirs")).unwrap();
    let (mut ours, _) = read_all(&dir.path().join("ours")).unwrap();
    theirs.append(&[1; 32]).unwrap();
    let first = ours.append(&[1; 32]).unwrap();
    let copied = std::fs::read(dir.path().join("ours")).unwrap()[first.offset as usize..].to_vec();
    let forged_at = theirs.append(&[0; 16]).unwrap().end() as usize;
    theirs.append(&[2; 48]).unwrap();
    let forged = std::fs::read(dir.path().join("theirs")).unwrap().split_off(forged_at);

    let torn = ours.append(&[vec![0; 16], forged, copied].concat()).unwrap();
    ours.reader.file.last().1.write_all_at(&[0; HEADER_BYTES as usize], torn.offset).unwrap();
    assert_eq!(read_all(&dir.path().join("ours")).unwrap().1, [vec![1; 32]]);
}

#[test]
fn zeros_before_the_last_record_are_an_error_and_nothing_is_cut() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let (bytes, second) = two_records(&path);
    for end in (16..=second).step_by(16) {
        let mut zeroed = bytes.clone();
        zeroed[..end].fill(0);
        std::fs::write(&path, &zeroed).unwrap();
        assert!(matches!(read_all(&path), Err(StoreError::Corrupt(_))));
        assert_eq!(std::fs::read(&path).unwrap(), zeroed);
    }
}

#[test]
fn damage_before_the_last_record_is_an_error_and_nothing_is_cut() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let (bytes, second) = two_records(&path);
    for at in 0..second {
        let mut flipped = bytes.clone();
        flipped[at] ^= 0x40;
        std::fs::write(&path, &flipped).unwrap();
        assert!(matches!(read_all(&path), Err(StoreError::Corrupt(_))));
        assert_eq!(std::fs::read(&path).unwrap(), flipped);
    }
}

#[test]
fn a_tail_that_is_too_short_for_a_record_is_dropped_whatever_it_holds() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let (bytes, _) = two_records(&path);
    std::fs::write(&path, [&bytes[..], &bytes[..24]].concat()).unwrap();
    assert_eq!(read_all(&path).unwrap().1.len(), 2);
    assert_eq!(std::fs::read(&path).unwrap(), bytes);
}
