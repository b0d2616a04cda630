//! Keys that were replaced, above all under the code of 0.2.0.

use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::{SolCall, sol};
use futures::executor::block_on;
use veilpay_payroll_client::{
    Backing, Employer, Founding, Host, Job, Left, Plaintext, Why, Withdrawal, Worker, abi::Contract,
};
use veilpay_payroll_rules::Micros;

use crate::rig::{Code, Desk, RATES, Setup, dollars, month, payday, rows};

sol! {
    struct Proof { bytes32 balance; bytes rest; bytes[] carries; }
    function approve(address spender, uint256 amount);
    function collect(address account, bytes32[] sums);
    function recover(address account, address reader);
    function setKeys(address account, address reader, address recovery);
    function topUp(address[] accounts, uint256 amount);
    function unwrap(bytes32 key, address to, uint64 amount, Proof proof);
    function wrap(bytes32 key, address to, uint64 amount);
}

const OLD: Setup = Setup {
    code: Code::Released,
    has_token: true,
    has_approver: false,
    has_wallets: false,
    has_moved: false,
};
const GIFT: u64 = 7_000_000;

#[derive(Clone, Copy, Debug)]
enum Use {
    Deposit,
    Spend,
    OtherJob,
}

impl Desk {
    async fn call(&self, party: &str, to: Address, call: impl SolCall) {
        self.party(party).send(to, call.abi_encode().into(), None).await.unwrap();
    }

    async fn lose_anns_key_under_0_2_0(&self) {
        let [ann, helper] = ["ann", "helper"].map(|it| self.address_of(it));
        self.call("ann", self.address, setKeysCall { account: ann, reader: ann, recovery: helper }).await;
        self.call("helper", self.address, recoverCall { account: ann, reader: helper }).await;
    }

    pub async fn top_up(&self, party: &str) {
        let call = topUpCall { accounts: vec![self.party(party).sender()], amount: U256::from(1_000 * GIFT) };
        self.call("boss", self.token.unwrap().0, call).await;
    }

    async fn give_ann(&self, giver: &str) {
        let ((asset, token), to) = (self.token.unwrap(), self.address_of("ann"));
        let amount = U256::from(GIFT);
        self.top_up(giver).await;
        self.call(giver, asset, approveCall { spender: token, amount }).await;
        self.call(giver, token, wrapCall { key: B256::ZERO, to, amount: GIFT }).await;
    }

    /// In the same token.
    async fn other_firm(&self, boss: &'static str) -> Self {
        let (founder, mut other) = (self.party(boss), self.clone());
        let founding = Founding {
            rates: RATES,
            year: 2027,
            reader: founder.reader(),
            predecessor: None,
            reference: "other".into(),
            backing: Some(Backing { token: self.token.unwrap().1, payees: [self.address_of("payee"); 6] }),
        };
        (other.boss, other.address) =
            (boss, Employer::create(founder, &founding, "Other").await.unwrap().firm().address());
        other.top_up("boss").await;
        other.deposit(dollars(5_000), "other").await;
        other
    }

    async fn use_anns_key(&self, how: Use) {
        let (ann, (_, token)) = (self.party("ann"), self.token.unwrap());
        match how {
            Use::Deposit => self.give_ann("ann").await,
            Use::Spend => {
                let zero = |limbs| Plaintext { value: 0, limbs, sender: ann.sender(), seed: ann.random() };
                let mut inputs = ann.encrypt(token, [8, 7, 7, 7, 7].map(zero).into()).await.unwrap();
                let proof = Proof { balance: B256::ZERO, rest: inputs.remove(0), carries: inputs };
                let key = B256::repeat_byte(1);
                self.call("ann", token, unwrapCall { key, to: ann.sender(), amount: 0, proof }).await;
            }
            Use::OtherJob => {
                let (other, account) = (self.other_firm("boss").await, ann.sender());
                other
                    .must(Job::Hire { rows: rows([other.newcomer("ann", 1_000, None)]), takes_back: false })
                    .await;
                other.must(Job::Pay(payday(month(2027, 1), &[account], false))).await;
                let sums = self.world.view(other.address, Contract::sumsOfCall { account, year: 0 });
                self.call("ann", other.address, collectCall { account, sums }).await;
            }
        }
    }

    /// With the word that Ann's key is lost. Gives the keys from which nothing was fetched.
    async fn fetch(&self) -> Vec<Address> {
        let helper = self.party("helper");
        let worker = Worker::open(self.firm(&helper).await, self.address_of("ann")).await.unwrap();
        worker.recover(helper.sender(), helper.sender(), true).await.unwrap()
    }
}

#[test]
fn a_key_that_was_used_after_its_takeover_under_0_2_0_keeps_its_tokens() {
    block_on(async {
        let start = Desk::open(OLD).await;
        start.give_ann("bob").await;
        for how in [Use::Deposit, Use::Spend, Use::OtherJob] {
            for is_after in [false, true] {
                let desk = start.fork();
                if !is_after {
                    desk.use_anns_key(how).await;
                }
                desk.lose_anns_key_under_0_2_0().await;
                if is_after {
                    desk.use_anns_key(how).await;
                }
                desk.give_ann("aunt").await;
                desk.world.upgrade();
                let (held, left) = (desk.tokens_of("ann"), desk.fetch().await);
                let wanted =
                    if is_after { (vec![desk.address_of("ann")], Micros(0)) } else { (Vec::new(), held) };
                assert_eq!((left, desk.tokens_of("helper")), wanted, "{how:?}, {is_after}");
            }
        }
    })
}

#[test]
fn a_ledger_that_has_lost_its_logs_lets_a_spare_fetch_only_after_a_later_takeover() {
    block_on(async {
        for is_old in [true, false] {
            let desk = Desk::open(OLD).await;
            let helper = desk.address_of("helper");
            if is_old {
                desk.lose_anns_key_under_0_2_0().await;
            }
            desk.world.upgrade();
            if !is_old {
                desk.worker(&desk.party("ann")).await.unwrap().name_spare(Some(helper), None).await.unwrap();
                desk.fetch().await;
            }
            desk.give_ann("bob").await;
            desk.world.prune();
            assert_eq!(desk.fetch().await.is_empty(), !is_old);
            assert_eq!(desk.tokens_of("helper"), Micros(if is_old { 0 } else { GIFT.into() }));
        }
    })
}

#[test]
fn a_spare_is_told_of_a_key_that_it_may_fetch_nothing_from() {
    block_on(async {
        let desk = Desk::open(Setup { code: Code::Present, ..OLD }).await;
        let ann = desk.worker(&desk.party("ann")).await.unwrap();
        ann.name_spare(Some(desk.address_of("helper")), None).await.unwrap();
        assert_eq!(desk.fetch().await, [Address::ZERO; 0]);
        desk.use_anns_key(Use::Deposit).await;
        assert_eq!((desk.fetch().await, desk.tokens_of("helper")), (vec![ann.account()], Micros(0)));
    })
}

#[test]
fn the_first_note_after_the_release_has_a_secret_that_a_key_lost_before_it_never_had() {
    block_on(async {
        let desk = Desk::open(OLD).await;
        let secrets = || {
            let profiles =
                desk.world.view(desk.address, Contract::profilesOfCall { accounts: desk.staff().into() });
            Vec::from_iter(profiles.iter().map(|it| it.secret.map(|half| desk.world.value(half))))
        };
        desk.pay_under_0_2_0(Job::Pay(payday(month(2027, 1), &desk.staff(), false))).await;
        desk.lose_anns_key_under_0_2_0().await;
        let known = secrets();
        desk.world.upgrade();
        desk.must(Job::Pay(payday(month(2027, 2), &desk.staff(), false))).await;
        assert!(secrets()[0] != known[0] && secrets()[1] == known[1]);
    })
}

#[test]
fn a_spare_opens_a_payslip_that_0_2_0_gave_to_the_lost_key() {
    block_on(async {
        let desk = Desk::open(OLD).await;
        desk.pay_under_0_2_0(Job::Pay(payday(month(2027, 1), &desk.staff(), false))).await;
        let latest_of = async |name| {
            let worker = desk.worker(&desk.party(name)).await.unwrap();
            worker.payslip(&worker.postings(1).await.unwrap()[0]).await.unwrap()
        };
        let before = latest_of("ann").await;
        desk.lose_anns_key_under_0_2_0().await;
        desk.world.upgrade();
        let after = latest_of("helper").await;
        assert_eq!((after.lines, after.to_date), (before.lines, before.to_date));
    })
}

#[test]
fn a_deposit_that_the_first_employer_made_under_0_2_0_is_found_by_its_heir() {
    block_on(async {
        let desk = Desk::open(OLD).await;
        let text = format!("deposit at {}: wire-1", desk.address);
        desk.top_up("boss").await;
        desk.deposit(dollars(50), &text).await;
        desk.must(desk.handover("heir", None).await).await;
        desk.world.upgrade();
        let heir = desk.officer("heir").await;
        let (reference, others) = heir.deposit_reference(dollars(50), "wire-1").await.unwrap();
        assert_eq!(reference, text);
        assert!(others.contains(&desk.address_of("boss")));
    })
}

#[test]
fn a_key_that_withdraws_from_its_own_firm_after_a_takeover_keeps_that() {
    block_on(async {
        for code in [Code::Released, Code::Present] {
            let desk = Desk::open(Setup { code, ..OLD }).await;
            let (own, [ann, helper]) =
                (desk.other_firm("ann").await, ["ann", "helper"].map(|it| desk.address_of(it)));
            if code == Code::Released {
                desk.lose_anns_key_under_0_2_0().await;
            } else {
                desk.worker(&desk.party("ann")).await.unwrap().name_spare(Some(helper), None).await.unwrap();
                desk.fetch().await;
            }
            let amount = dollars(800).into();
            if code == Code::Released {
                own.withdraw_under_0_2_0(dollars(800), ann).await;
                desk.world.upgrade();
            } else {
                let reference = "profit".into();
                own.must(Job::Withdraw(Withdrawal { amount, to: ann, reference, replaces: None })).await;
            }
            assert_eq!((desk.fetch().await, desk.tokens_of("ann")), (vec![ann], amount), "{code:?}");
        }
    })
}

/// A wallet's firm has paid $800 to the key that 0.2.0 derived for all wallets of its signer.
async fn with_an_earlier_reader() -> (Desk, Address) {
    let desk = Desk::open(Setup { has_wallets: true, ..OLD }).await;
    let key = desk.world.party("boss").reader();
    desk.withdraw_under_0_2_0(dollars(800), key).await;
    (desk, key)
}

#[test]
fn an_earlier_readers_tokens_move_unasked_only_if_the_logs_show_that_all_are_the_wallets() {
    block_on(async {
        for case in ["own", "shared", "pruned"] {
            let (desk, key) = with_an_earlier_reader().await;
            if case == "shared" {
                desk.other_firm("ann").await.withdraw_under_0_2_0(dollars(50), key).await;
            }
            desk.world.upgrade();
            if case == "pruned" {
                desk.world.prune();
            }
            let (employer, reader) = (desk.employer().await, desk.party("boss").reader());
            employer.name_reader(reader).await.unwrap();
            let wallet = employer.wallet(reader).await.unwrap().unwrap();
            let (why, at_once, all) = match case {
                "own" => (None, 800, 800),
                "shared" => (Some(Why::Shared(vec![desk.address_of("ann")])), 0, 850),
                _ => (Some(Why::Unchecked), 0, 800),
            };
            assert_eq!(
                wallet.sign_in(&[key]).await.unwrap(),
                Vec::from_iter(why.map(|why| Left { key, why }))
            );
            assert_eq!(desk.tokens_of("boss"), dollars(at_once).into(), "{case}");
            wallet.fetch(key).await.unwrap();
            assert_eq!(desk.tokens_of("boss"), dollars(all).into(), "{case}");
        }
    })
}

#[test]
fn a_signers_own_key_keeps_what_0_2_0_paid_it_and_the_wallet_is_told() {
    block_on(async {
        let desk = Desk::open(Setup { has_wallets: true, ..OLD }).await;
        let key = desk.party("boss").reader();
        desk.withdraw_under_0_2_0(dollars(800), key).await;
        desk.world.upgrade();
        let employer = desk.employer().await;
        employer.name_reader(key).await.unwrap();
        let left = employer.wallet(key).await.unwrap().unwrap().sign_in(&[]).await.unwrap();
        assert_eq!((left, desk.tokens_of("boss")), (vec![Left { key, why: Why::NeedsKey }], Micros(0)));
    })
}
