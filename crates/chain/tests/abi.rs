//! `veilpay_protocol::abi` names the part of each contract that nodes use. This holds it against what the compiler made.

use alloy_json_abi::{InternalType, JsonAbi, Param};
use alloy_sol_types::{SolCall, SolEvent, SolEventInterface, SolInterface, SolStruct, SolType, TopicList};
use veilpay_protocol::abi;

fn compiled(contract: &str) -> JsonAbi {
    let folder = if contract == "Registrar" { "released/45467612" } else { "artifacts" };
    let file = format!("{}/../../contracts/{folder}/{contract}.abi.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_str(&std::fs::read_to_string(file).unwrap()).unwrap()
}

/// A struct goes by its name, as it does in `SOL_NAME`.
fn name_of(ty: &str, internal: Option<&InternalType>) -> String {
    internal.and_then(InternalType::as_struct).map_or(ty, |(_, name)| name).to_owned()
}

fn type_of(param: &Param) -> String {
    name_of(&param.ty, param.internal_type())
}

/// Each struct within `param`, as `Name(type field,…)`.
fn structs_in(param: &Param) -> Vec<String> {
    let fields = Vec::from_iter(param.components.iter().map(|it| format!("{} {}", type_of(it), it.name)));
    let own = format!("{}({})", type_of(param).trim_end_matches("[]"), fields.join(","));
    param.components.iter().flat_map(structs_in).chain([own]).collect()
}

fn check_call<Call: SolCall>(compiled: &JsonAbi) {
    let function = compiled.functions().find(|it| it.signature() == Call::SIGNATURE).expect(Call::SIGNATURE);
    let returns = Vec::from_iter(function.outputs.iter().map(type_of)).join(",");
    // A public variable's getter returns its struct's fields, which has the same encoding.
    let ours = <Call::ReturnTuple<'_>>::SOL_NAME.replace("Prices", "uint32,uint32,uint32");
    assert_eq!(ours, format!("({returns})"), "{}", Call::SIGNATURE);
}

fn check_event<Event: SolEvent>(compiled: &JsonAbi) {
    let event = compiled.events().find(|it| it.signature() == Event::SIGNATURE).expect(Event::SIGNATURE);
    let data = Vec::from_iter(
        event.inputs.iter().filter(|it| !it.indexed).map(|it| name_of(&it.ty, it.internal_type())),
    )
    .join(",");
    assert_eq!(<Event::DataTuple<'_>>::SOL_NAME, format!("({data})"), "{}", Event::SIGNATURE);
    assert_eq!(Event::TopicList::COUNT, event.num_topics(), "{}", Event::SIGNATURE);
}

/// Checks each item, and that the list leaves none out.
macro_rules! check {
    ($check:ident, $contract:ident::$all:ident: $($item:ident)*) => {
        let compiled = compiled(stringify!($contract));
        let checked = [$($check::<abi::$contract::$item>(&compiled)),*];
        assert_eq!(checked.len(), abi::$contract::$all::COUNT, "list all of {} here", stringify!($all));
    };
}

#[test]
fn every_call_takes_and_returns_what_its_contract_does() {
    check!(check_call, Executor::ExecutorCalls: allowCall allowReadCall revokeCall canReadCall canUseCall
        appThatGrantedCall deployedAtCall runTableCall tableOfCall
        setQuotaCall offerQuotaCall setPricesCall setSponsorshipCall sponsorOfCall quotaOfCall pricesCall
        registrarCall roundCall nominateCall);
    check!(check_call, Releases::ReleasesCalls: codeOfCall);
    check!(check_call, Succession::SuccessionCalls: followCall followsCall);
    check!(check_call, Registrar::RegistrarCalls: registrarKeyCall roundCall forwardCall nominateCall);
    check!(check_call, Create2Factory::Create2FactoryCalls: createCall);
    check!(check_call, AppRegistry::AppRegistryCalls: createCall originOfCall);
    check!(check_call, Decryption::DecryptionCalls: submitCall mayReadCall requestedAtCall);
    check!(check_call, Checkpoints::CheckpointsCalls: recordCall rootOfCall carryCall uncarriedCall sinceCall seedCall);
    check!(check_call, Committees::CommitteesCalls: registerCall cardOfCall approveCall withdrawCall executeCall
        idOfCall approvalOfCall latestChangeCall progressCall dealCall confirmCall ceremonyOfCall dealingOfCall
        confirmationOfCall endorseCall reseatCall markOfCall endorsementOfCall publicKeysCall epochsCall sittingCall
        formerOperatorsCall checkQuorumCall vouchCall vouchedCodeCall voucherOfCall revisionCall isBarredCall);
    check!(check_call, Spares::SparesCalls: markCall lineupCall);
}

#[test]
fn every_event_has_the_topics_and_data_that_its_contract_emits() {
    check!(check_event, Executor::ExecutorEvents: TableRan ProgramRan GrantedForever Granted Revoked MadePublic);
    check!(check_event, Decryption::DecryptionEvents: Requested Denied);
    check!(check_event, Checkpoints::CheckpointsEvents: Recorded);
}

#[test]
fn every_struct_that_a_contract_returns_has_its_fields() {
    let contracts = ["Executor", "Decryption", "Committees"].map(compiled);
    let outputs = contracts.iter().flat_map(JsonAbi::functions).flat_map(|function| &function.outputs);
    let returned = Vec::from_iter(outputs.flat_map(structs_in));
    for ours in [
        abi::Executor::Grantor::eip712_root_type(),
        abi::Executor::Access::eip712_root_type(),
        abi::Executor::Quota::eip712_root_type(),
        abi::Committees::Change::eip712_root_type(),
        abi::Committees::Roster::eip712_root_type(),
        abi::Committees::Ceremony::eip712_root_type(),
    ] {
        assert!(returned.contains(&ours.to_string()), "no contract returns {ours}");
    }
}
