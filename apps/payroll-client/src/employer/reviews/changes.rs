//! What each worker got for the period before, which a review holds a pay file against.

use std::collections::BTreeMap;

use alloy_primitives::Address;
use veilpay_payroll_rules::{Micros, StaffMember};

use crate::{Employer, Host, PayPeriod};

/// It opens a whole register, which would take a larger firm's review longer than all its checks.
const MOST_COMPARED: usize = 2_000;

impl<H: Host> Employer<H> {
    /// The gross and the reimbursements. It is only for a Note, so it gives `None` rather than fail, or take the
    /// transactions that a new reader needs.
    pub(super) async fn pay_for(
        &self,
        period: &PayPeriod,
        staff: &[StaffMember],
    ) -> Option<BTreeMap<Address, Micros>> {
        let (mut runs, reader) = futures::try_join!(self.firm.runs(), self.reader()).ok()?;
        runs.retain(|(_, run)| PayPeriod::of(run).is_same(period));
        let payments: u32 = runs.iter().map(|(_, run)| run.payments).sum();
        let granted = self.firm.have_granted(reader, runs.iter().map(|(_, run)| run.handles())).await.ok()?;
        if payments as usize > MOST_COMPARED || granted.contains(&false) {
            return None;
        }
        let lines = self.register_of(period, staff.to_vec()).await.ok()?;
        Some(
            lines.iter().map(|it| (it.worker, Micros(it.lines.gross.0 + it.lines.reimbursement.0))).collect(),
        )
    }
}
