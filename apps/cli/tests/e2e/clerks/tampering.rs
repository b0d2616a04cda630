//! Whatever is changed in a proposal, its approver refuses it, or is shown just what it then signs.

use alloy_primitives::Bytes;
use serde_json::{Value, from_value, json};
use veilpay_payroll::sheet::Layout;
use veilpay_payroll_client::{Facts, Job, PayPeriod, Payday, Prepared, Proposal};

use super::Desk;

/// Every way to change one value, or to leave one out.
fn edits(value: &Value) -> Vec<Value> {
    match value {
        Value::Null => vec![json!("1")],
        Value::Bool(it) => vec![json!(!it)],
        Value::Number(it) => [1, -1, 1_000_000].map(|step| json!(it.as_i64().unwrap() + step)).into(),
        Value::String(it) => {
            let stem = it.get(..it.len().saturating_sub(1)).unwrap_or_default();
            vec![json!(format!("{stem}{}", if it.ends_with('1') { 2 } else { 1 })), json!(""), Value::Null]
        }
        Value::Array(items) => {
            let of_item = |index: usize| {
                let others = edits(&items[index]).into_iter().map(|it| vec![it]).chain([vec![]]);
                others.map(move |it| json!([&items[..index], &it, &items[index + 1..]].concat()))
            };
            (0..items.len()).flat_map(of_item).collect()
        }
        Value::Object(fields) => {
            let with = |name: &String, other: Option<Value>| {
                let mut fields = fields.clone();
                fields.remove(name);
                fields.extend(other.map(|it| (name.clone(), it)));
                Value::Object(fields)
            };
            let of_field = |(name, field)| {
                edits(field).into_iter().map(Some).chain([None]).map(move |it| with(name, it))
            };
            fields.iter().flat_map(of_field).collect()
        }
    }
}

/// They begin with the approval, so this leaves out its expiry, which both fronts show.
fn calls(prepared: &Prepared) -> Vec<Bytes> {
    prepared.transactions(Default::default()).map(|(data, _)| data.slice(4 + 3 * 32..)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_a_proposal_makes_it_do_other_than_it_shows() {
    let (desk, [ann, bob]) = Desk::staffed().await;
    desk.appoint_cfo().await;
    let (employer, layout) = (desk.client().await, Layout::default());
    let pay = |file: String| {
        let period = PayPeriod { dates: "2027-01".parse().unwrap(), off_cycle: None };
        Job::Pay(Payday {
            period,
            pay_date: None,
            label: 0,
            is_held: true,
            rows: layout.payments(file.as_bytes()).unwrap().rows,
        })
    };
    let terms = format!("address,name,salary,limit\n{ann},Ann Lee,5100,900\n{bob},,3100,\n");
    let jobs = [
        pay(format!("address,bonus,payslip note\n{ann},25,Thanks\n{bob},0,\n")),
        pay(format!("address,net,federal,bonus\n{bob},2500,300,25\n")),
        Job::SetTerms(layout.new_terms(terms.as_bytes()).unwrap().rows),
        Job::Name("Zenith".into()),
    ];
    let look = |job: &Job| {
        let facts = Facts { workers: vec![Default::default(); job.workers().len()], ..Facts::default() };
        json!(job.describe(&facts).unwrap())
    };
    let mut refusals = 0;
    for job in jobs {
        let honest = employer.prepare(&job, Proposal::VALID_S).await.unwrap();
        for other in edits(&json!(job)).into_iter().flat_map(from_value::<Job>) {
            let is_taken = employer.resume(&other, honest.proposal.clone()).await.is_ok();
            let looks_alike = look(&other) == look(&job);
            assert_eq!(is_taken, looks_alike, "{other:?}");
            refusals += usize::from(!is_taken);
        }

        let seal = async |it: &Proposal| json!(employer.seal_proposal(it, &Value::Null).await.unwrap());
        let file = seal(&honest.proposal).await;
        let mut files = edits(&file);
        for sealed in edits(&json!(honest.proposal)).into_iter().flat_map(from_value) {
            let mut edited = file.clone();
            edited["sealed"] = seal(&sealed).await["sealed"].take();
            files.push(edited);
        }
        for file in files.into_iter().flat_map(from_value) {
            match async { employer.resume(&job, employer.open_proposal(&file, None).await?.0).await }.await {
                Ok(taken) => assert_eq!(calls(&taken), calls(&honest)),
                Err(_) => refusals += 1,
            }
        }
    }
    assert!(refusals > 100, "only {refusals} edits got as far as the check");
}
