//! The people of a scenario, and their amounts. All of it follows from the seed, so that several processes
//! can play the same people without talking to each other.

use std::{ops::Range, sync::Arc};

use alloy_primitives::{
    Address, keccak256,
    map::{AddressMap, AddressSet},
};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha12Rng;
use rayon::prelude::*;
use veilpay_protocol::Identity;
use veilpay_scenario::{Attack, PayTransaction, Scenario};

/// A log-normal monthly salary with a median of $4,000.
const MEDIAN_SALARY_CENTS: f64 = 400_000.0;
const SALARY_SPREAD: f64 = 0.6;
const SHARE_WITH_BONUS: f64 = 0.3;

/// In basis points: federal, state, social and retirement.
pub type Rates = [u16; 4];

pub struct Firm {
    pub employer: Arc<Identity>,
    pub rates: Rates,
    /// Indices into [`Population::workers`].
    pub workers: Range<usize>,
    pub is_small: bool,
    pub funding_cents: u64,
}

pub struct Worker {
    pub identity: Arc<Identity>,
    pub firm: usize,
    pub salary_cents: u64,
    /// Only those who will draw an advance have a limit.
    pub limit_cents: Option<u64>,
}

pub struct Population {
    pub scenario: Scenario,
    pub firms: Vec<Firm>,
    pub workers: Vec<Worker>,
    /// The workers who draw advances, in the order that they take turns.
    pub borrowers: Vec<usize>,
    /// The accounts of each attack.
    pub attackers: Vec<Vec<Arc<Identity>>>,
    attacker_at: AddressSet,
    worker_at: AddressMap<usize>,
    firm_at: AddressMap<usize>,
    keys: Keys,
}

/// Accounts get real gas, so their keys depend on the funder's secret and not only on the public seed.
struct Keys([u8; 32]);

impl Keys {
    fn identity(&self, name: &str) -> Arc<Identity> {
        let seed = keccak256([&self.0, name.as_bytes()].concat());
        Arc::new(Identity::generate(&mut ChaCha12Rng::from_seed(seed.0)))
    }
}

fn rng(scenario: &Scenario, label: &str) -> ChaCha12Rng {
    ChaCha12Rng::from_seed(scenario.seed_for(label))
}

fn draw_rates(rng: &mut impl Rng) -> Rates {
    loop {
        let rates = [1000..=2400, 200..=900, 620..=765, 300..=1000].map(|range| rng.gen_range(range));
        // Equal rates would give equal handles, and a payment fewer than 27 operations.
        if (1..rates.len()).all(|index| !rates[..index].contains(&rates[index])) {
            return rates;
        }
    }
}

fn draw_salary_cents(rng: &mut impl Rng) -> u64 {
    let deviations: f64 = rng.sample(rand_distr::StandardNormal);
    (MEDIAN_SALARY_CENTS * (SALARY_SPREAD * deviations.clamp(-4.0, 6.0)).exp()) as u64
}

impl Population {
    pub fn new(scenario: Scenario, funder: &Identity) -> Self {
        let keys = Keys(keccak256([funder.reveal().as_bytes(), &scenario.seed_for("keys")].concat()).0);
        let median = scenario.median_firm_size();
        let (mut firms, mut terms) = (Vec::new(), Vec::new());
        for (firm, size) in scenario.firm_sizes().into_iter().enumerate() {
            let mut rng = rng(&scenario, &format!("firm/{firm}"));
            let mut salaries: Vec<u64> = (0..size).map(|_| draw_salary_cents(&mut rng)).collect();
            if scenario.firms.same_salary {
                salaries = vec![salaries[0]; size];
            }
            let wages_cents = salaries.iter().sum::<u64>().saturating_mul(scenario.pay.runs as u64);
            firms.push(Firm {
                employer: keys.identity(&format!("employer/{firm}")),
                rates: draw_rates(&mut rng),
                workers: terms.len()..terms.len() + size,
                is_small: size <= median,
                funding_cents: wages_cents.saturating_mul(2).min((1 << 48) - 1),
            });
            terms.extend(salaries.into_iter().map(|salary_cents| (firm, salary_cents)));
        }
        let hire = |(index, (firm, salary_cents))| Worker {
            identity: keys.identity(&format!("worker/{index}")),
            firm,
            salary_cents,
            limit_cents: None,
        };
        let mut workers: Vec<Worker> = terms.into_par_iter().enumerate().map(hire).collect();

        let mut borrowers: Vec<usize> = (0..workers.len()).collect();
        borrowers.shuffle(&mut rng(&scenario, "borrowers"));
        borrowers.truncate(scenario.credits.iter().map(|credit| credit.stream().count()).sum());
        for &borrower in &borrowers {
            let worker = &mut workers[borrower];
            // Half the salary, or the net salary if that is less, since one pay must cover the debt.
            let net_rate = 10_000 - u64::from(firms[worker.firm].rates.iter().sum::<u16>());
            worker.limit_cents = Some(worker.salary_cents * net_rate.min(5_000) / 10_000);
        }
        let worker_at = workers.iter().map(|worker| worker.identity.address()).zip(0..).collect();
        let firm_at = firms.iter().map(|firm| firm.employer.address()).zip(0..).collect();
        let accounts = |(index, attack): (usize, &Attack)| {
            (0..attack.accounts)
                .map(|account| keys.identity(&format!("attacker/{index}/{account}")))
                .collect()
        };
        let attackers: Vec<Vec<_>> = scenario.attacks.iter().enumerate().map(accounts).collect();
        let attacker_at = attackers.iter().flatten().map(|attacker| attacker.address()).collect();
        Self { scenario, firms, workers, borrowers, attackers, attacker_at, worker_at, firm_at, keys }
    }

    /// The random choices of one part of the load, apart from all others.
    pub fn rng(&self, label: &str) -> ChaCha12Rng {
        rng(&self.scenario, label)
    }

    /// Owns the workbench, its stored amounts and its hot accounts.
    pub fn owner(&self) -> Arc<Identity> {
        self.keys.identity("owner")
    }

    /// Sends bad inputs, and the requests of auditors who go around the gateways.
    pub fn bad_sender(&self) -> Arc<Identity> {
        self.keys.identity("vandal")
    }

    /// Takes strangers' requests straight to the ledger, for one part of the flood.
    pub fn courier(&self, part: usize) -> Arc<Identity> {
        self.keys.identity(&format!("courier/{part}"))
    }

    pub fn paid_by(&self, pay: &PayTransaction) -> Range<usize> {
        let first = self.firms[pay.firm].workers.start;
        first + pay.workers.start..first + pay.workers.end
    }

    pub fn worker_at(&self, account: Address) -> Option<usize> {
        self.worker_at.get(&account).copied()
    }

    pub fn is_attacker(&self, account: Address) -> bool {
        self.attacker_at.contains(&account)
    }

    pub fn worker_or_employer(&self, account: Address) -> Option<&Arc<Identity>> {
        let worker = self.worker_at(account).map(|worker| &self.workers[worker].identity);
        worker.or_else(|| self.firm_at.get(&account).map(|&firm| &self.firms[firm].employer))
    }

    pub fn bonus_cents(&self, worker: usize, run: usize) -> u64 {
        let mut rng = self.rng(&format!("bonus/{worker}/{run}"));
        let most_cents = self.workers[worker].salary_cents / 4;
        if rng.gen_bool(SHARE_WITH_BONUS) { rng.gen_range(0..=most_cents) } else { 0 }
    }

    pub fn opens_payslip(&self, worker: usize, run: usize) -> bool {
        self.rng(&format!("opens/{worker}/{run}")).gen_bool(self.scenario.pay.payslip_share)
    }

    /// Whether a worker who opens the payslip also asks for the payment's other amounts.
    pub fn opens_statement(&self, worker: usize, run: usize) -> bool {
        self.rng(&format!("statement/{worker}/{run}")).gen_bool(self.scenario.pay.statement_share)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::HashSet;

    use super::*;

    pub fn storm(change: impl FnOnce(&mut Scenario)) -> Population {
        let mut scenario = include_str!("../../../scenarios/storm.toml").parse().unwrap();
        change(&mut scenario);
        Population::new(scenario, &Identity::from_secret(&[1; 32]).unwrap())
    }

    fn distinct_salaries(population: &Population) -> usize {
        population.workers.iter().map(|worker| worker.salary_cents).collect::<HashSet<_>>().len()
    }

    #[test]
    fn salaries_are_uneven_unless_the_scenario_says_otherwise() {
        assert!(distinct_salaries(&storm(|_| ())) > 1900);
        assert!(distinct_salaries(&storm(|scenario| scenario.firms.same_salary = true)) <= 120);
    }

    #[test]
    fn the_seed_alone_does_not_give_away_a_key() {
        let population = storm(|_| ());
        let other = Population::new(population.scenario.clone(), &Identity::from_secret(&[2; 32]).unwrap());
        assert_eq!(population.workers[7].salary_cents, other.workers[7].salary_cents);
        assert_eq!(population.worker_at(other.workers[7].identity.address()), None);
        assert_eq!(population.worker_at(storm(|_| ()).workers[7].identity.address()), Some(7));
    }
}
