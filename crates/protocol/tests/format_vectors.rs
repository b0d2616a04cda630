//! Permits and tables, against the vectors that `sdk/test/formats.test.ts` makes.

use alloy_primitives::{Address, B256};
use serde::de::DeserializeOwned;
use serde_json::Value;
use veilpay_protocol::permit::{Permit, SignedAnswerKey, SignedPermit, Ticket};
use veilpay_protocol::table::{Header, Row, RowProof, Table, TableId, prove_row, rows_root};
use veilpay_protocol::{Committee, Contracts, Digest, Handle, KeyNodeInfo, Network, Read, Vote};

const PERMITS: &str = include_str!("../../../vectors/permits.json");
const SESSIONS: &str = include_str!("../../../vectors/sessions.json");
const TABLES: &str = include_str!("../../../vectors/tables.json");

fn get<T: DeserializeOwned>(value: &Value, field: &str) -> T {
    serde_json::from_str(&value[field].to_string()).unwrap()
}

fn table() -> (Value, Table) {
    let file: Value = serde_json::from_str(TABLES).unwrap();
    let table = Table::new(get(&file, "chainId"), get(&file, "executor"), get(&file, "header"));
    (file, table)
}

#[test]
fn a_permit_counts_for_one_hour_one_account_and_one_network() {
    let file: Value = serde_json::from_str(PERMITS).unwrap();
    let contracts = Contracts { committees: get(&file, "committees"), ..Contracts::default() };
    let network = Network { chain_id: get(&file, "chainId"), contracts, ..Network::default() };
    for it in get::<Vec<Value>>(&file, "permits") {
        let signed: SignedPermit = get(&it, "signed");
        let session = signed.session(&network).unwrap();
        let is_allowed =
            session.signer() == signed.permit.account && signed.permit.is_current(get(&file, "time"));
        assert_eq!(is_allowed, it["isAllowed"], "{it}");
        assert!(!is_allowed || signed.permit.id(&network) == get::<B256>(&it, "id"));
    }
}

#[test]
fn a_ticket_admits_only_its_own_permit_at_its_own_gateway() {
    let file: Value = serde_json::from_str(SESSIONS).unwrap();
    let addresses: Vec<Address> = get(&file, "gateways");
    let (tickets, gateways) = Ticket::issue(&get::<B256>(&file, "seed").0, &addresses);
    assert_eq!((&tickets, gateways), (&get(&file, "tickets"), get(&file, "commitment")));
    let permit = Permit { gateways, ..Permit::default() };
    for (place, ticket) in tickets.iter().enumerate() {
        for (other, &gateway) in addresses.iter().enumerate() {
            assert_eq!(ticket.admits(&permit, gateway), other == place);
            // All that one gateway learns of the others' tickets is their hashes.
            let mut guesses = ticket.others.iter().map(|&secret| Ticket { secret, ..tickets[other].clone() });
            assert!(guesses.all(|guess| !guess.admits(&permit, gateway)));
        }
        assert!(!ticket.admits(&Permit { gateways: B256::ZERO, ..permit }, addresses[place]));
    }
}

#[test]
fn a_read_has_its_id_and_an_answer_key_counts_for_one_key_node_and_one_network() {
    let file: Value = serde_json::from_str(SESSIONS).unwrap();
    for it in get::<Vec<Value>>(&file, "reads") {
        assert_eq!(get::<Read>(&it, "read").id(get(&file, "permit")), get::<B256>(&it, "id"));
    }
    let info = |address| KeyNodeInfo { address, sealing_key: B256::ZERO, url: String::new() };
    let network = Network {
        chain_id: get(&file, "chainId"),
        contracts: Contracts { committees: get(&file, "committees"), ..Contracts::default() },
        key_nodes: Committee::new(2, [Address::ZERO, get(&file, "keyNode")].map(info).into()),
        ..Network::default()
    };
    let signed: SignedAnswerKey = get(&file, "answerKey");
    assert_eq!([0, 1, 2].map(|seat| signed.is_of(&network, seat)), [false, true, false]);
    assert!(!SignedAnswerKey { key: B256::ZERO, ..signed }.is_of(&network, 1));
    assert!(!signed.is_of(&Network { chain_id: 1, ..network }, 1));
}

#[test]
fn a_tables_handles_follow_from_its_header_and_rows() {
    let (file, table) = table();
    let rows: Vec<Row> = get(&file, "rows");
    assert_eq!(table.id(), get::<TableId>(&file, "id"));
    assert_eq!(rows_root(&rows), Some(get::<Header>(&file, "header").rows_root));
    assert_eq!([0, 256].map(|count| rows_root(&vec![rows[0].clone(); count])), [None; 2]);
    let proofs: Vec<_> = (0..=u8::MAX).filter_map(|row| prove_row(&rows, row)).collect();
    assert_eq!(proofs, get::<Vec<RowProof>>(&file, "proofs"));
    for it in get::<Vec<Value>>(&file, "handles") {
        let handle = table.handle(get(&it, "row"), get(&it, "step"));
        assert_eq!(handle.map_or(B256::ZERO, B256::from), get::<B256>(&it, "handle"), "{it}");
    }
}

#[test]
fn an_account_reads_only_the_granted_steps_of_its_own_rows() {
    let (file, table) = table();
    let proofs: Vec<RowProof> = get(&file, "proofs");
    for it in get::<Vec<Value>>(&file, "reads") {
        let proof = &proofs[get::<usize>(&it, "proof")];
        assert_eq!(
            table.grants(get(&it, "account"), get(&it, "handle"), Some(proof)),
            it["isAllowed"],
            "{it}"
        );
    }
}

#[test]
fn one_vote_covers_all_that_can_be_read_of_a_row() {
    let (file, table) = table();
    for it in get::<Vec<Value>>(&file, "votes") {
        assert_eq!(Vec::from_iter(table.list(get(&it, "row"))), get::<Vec<Handle>>(&it, "list"));
        let vote = table.vote(get(&it, "row"), &get::<Vec<Digest>>(&it, "digests"));
        assert_eq!(vote, Vote { handle: get(&it, "handle"), digest: get(&it, "digest") });
    }
}
