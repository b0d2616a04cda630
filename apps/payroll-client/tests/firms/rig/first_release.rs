//! A firm of the first release, and its move.

use alloy_primitives::{Address, B256, Bytes};
use alloy_sol_types::{SolCall, SolValue, sol};
use veilpay_payroll_client::{
    EarlierPeriod, Employer, Founding, Host, HostError, Move, Plaintext, Predecessor,
};
use veilpay_payroll_rules::Micros;

use super::{Desk, Party, RATES, dollars};

sol! {
    struct Hire { address worker; bytes salary; bytes limit; }
    function hire(uint16 checkedNetRate, uint64 rehireUpTo, Hire[] hires);
    function fund(bytes32 key, bytes cents);
    function pay(uint32 run, address[] workers, bytes[] bonuses);
    function treasury() returns (bytes32);
}

struct OldFirm(Party, Address, Desk);

impl Predecessor for OldFirm {
    fn address(&self) -> Address {
        self.1
    }

    async fn periods(&self) -> Result<Vec<EarlierPeriod>, HostError> {
        Ok(Vec::new())
    }

    async fn open_treasury(&self) -> Result<Micros, HostError> {
        Ok(Micros(self.2.world.value(self.2.world.view(self.1, treasuryCall {}))))
    }

    async fn send_in_order(&self, calls: Vec<Bytes>) -> Result<(), HostError> {
        for call in calls {
            self.0.send(self.1, call, None).await?;
        }
        Ok(())
    }
}

/// It began as any other desk's, paid both workers their salaries for January, and then moved.
pub async fn moved_firm(desk: &Desk) -> Address {
    let (boss, [ann, bob]) = (desk.party(desk.boss), desk.staff());
    let arguments = (boss.network().decryption, RATES, 2027u16).abi_encode_params();
    let old = OldFirm(boss.clone(), boss.create("released/b170554/Payroll", arguments).await, desk.clone());
    let input = async |amount, limbs| {
        let value = Plaintext { value: dollars(amount).0, limbs, sender: boss.sender(), seed: boss.random() };
        boss.encrypt(old.1, vec![value]).await.unwrap().remove(0)
    };
    let hires = vec![
        Hire { worker: ann, salary: input(5_000, 4).await, limit: input(1_000, 4).await },
        Hire { worker: bob, salary: input(3_000, 4).await, limit: Bytes::new() },
    ];
    let bonuses = vec![input(0, 4).await, input(0, 4).await];
    let calls = vec![
        fundCall { key: B256::repeat_byte(1), cents: input(1_000_000, 6).await }.abi_encode().into(),
        hireCall { checkedNetRate: RATES.net(), rehireUpTo: 0, hires }.abi_encode().into(),
        payCall { run: 1, workers: vec![ann, bob], bonuses }.abi_encode().into(),
    ];
    old.send_in_order(calls).await.unwrap();
    let successor =
        Employer::create(boss.clone(), &Founding::succeeding(old.1, boss.reader()), "Acme").await.unwrap();
    let moving = Move::check(boss.clone(), &old, "2027-01-31".parse().unwrap()).await.unwrap();
    moving.finish(&successor, |_| ()).await.unwrap();
    successor.firm().address()
}
