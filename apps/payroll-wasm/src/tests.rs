//! Writes the types of this module's JSON as TypeScript, and fails if the pages had others.

use std::{collections::BTreeMap, fs};

use ts_rs::{Config, TS, TypeVisitor};
use veilpay_payroll_rules::{
    Cutoff, EarlierPeriod,
    sheet::{Layout, Outline},
};

use crate::{employer, firm, link, plan, wallet, worker};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../web/src/generated.ts");

#[derive(Default)]
struct Declarations(BTreeMap<String, String>);

impl TypeVisitor for Declarations {
    fn visit<T: TS + 'static + ?Sized>(&mut self) {
        let config = Config::new().with_large_int("number");
        T::visit_generics(self);
        // Only a type with a name has a path.
        if T::output_path().is_some() {
            let text = format!("{}export {}\n", T::docs().unwrap_or_default(), T::decl(&config));
            if let Some(known) = self.0.insert(T::ident(&config), text.clone()) {
                return assert_eq!(known, text, "two types have one name");
            }
        }
        T::visit_dependencies(self);
    }
}

#[test]
fn the_pages_have_the_present_types() {
    let mut all = Declarations::default();
    all.visit::<(employer::Request, employer::Answer, employer::NewFirm, plan::Purpose, plan::Plan)>();
    all.visit::<(firm::Request, firm::Answer, worker::Request, worker::Answer)>();
    all.visit::<(wallet::Request, wallet::Answer, link::Invitation)>();
    all.visit::<(Cutoff, EarlierPeriod, Layout, Outline)>();
    let header = "// Written by the test of apps/payroll-wasm. Change the Rust, and run that.\n".to_owned();
    let fresh =
        Vec::from_iter([header].into_iter().chain(all.0.into_values())).join("\n").replace(" \n", "\n");
    if fs::read_to_string(FILE).ok().as_ref() != Some(&fresh) {
        fs::write(FILE, fresh).unwrap();
        panic!("apps/web/src/generated.ts was stale. It is written anew, so commit it");
    }
}
