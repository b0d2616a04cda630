//! The people of a scenario, and their amounts. All of it follows from the seed, so that several processes
//! can play the same people without talking to each other.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range, sync::Arc};

use alloy_primitives::{Address, keccak256, map::AddressMap};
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

/// One of the processes that share the load. Each plays some firms, and an even part of every firm's workers: a large
/// firm's readers alone would keep several cores busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// The lead also plays whoever belongs to no firm, and measures the network.
    pub fn is_lead(self) -> bool {
        self.index == 0
    }

    /// By Fibonacci hashing, since every fiftieth reader starts cold, and those must be spread too.
    pub fn plays_reader(self, worker: usize) -> bool {
        let fraction = (worker as u32).wrapping_mul(0x9e37_79b9);
        (fraction as usize * self.count) >> 32 == self.index
    }
}

pub struct Firm {
    shard: usize,
    pub employer: Arc<Identity>,
    pub rates: Rates,
    /// Indices into [`Population::workers`].
    pub workers: Range<usize>,
    pub is_small: bool,
    pub funding_cents: u64,
}

pub struct Worker {
    /// Made only in the shards that play this worker or its firm.
    identity: Option<Arc<Identity>>,
    pub firm: usize,
    pub salary_cents: u64,
    /// Only those who will draw an advance have a limit.
    pub limit_cents: Option<u64>,
}

impl Worker {
    pub fn identity(&self) -> &Arc<Identity> {
        self.identity.as_ref().expect("a shard deals only with its own readers and its own firms' staff")
    }
}

pub struct Population {
    pub shard: Shard,
    pub scenario: Scenario,
    pub firms: Vec<Firm>,
    pub workers: Vec<Worker>,
    /// The workers who draw advances, in the order that they take turns.
    pub borrowers: Vec<usize>,
    /// The accounts of each attack.
    pub attackers: Vec<Vec<Arc<Identity>>>,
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
    pub fn new(scenario: Scenario, funder: &Identity, shard: Shard) -> Self {
        let keys = Keys(keccak256([funder.reveal().as_bytes(), &scenario.seed_for("keys")].concat()).0);
        let median = scenario.median_firm_size();
        let (mut firms, mut terms) = (Vec::new(), Vec::new());
        // Firms come largest first, and each goes to the shard with the fewest workers so far.
        let mut loads: BinaryHeap<_> = (0..shard.count).map(|shard| Reverse((0, shard))).collect();
        for (firm, size) in scenario.firm_sizes().into_iter().enumerate() {
            let mut rng = rng(&scenario, &format!("firm/{firm}"));
            let mut salaries: Vec<u64> = (0..size).map(|_| draw_salary_cents(&mut rng)).collect();
            if scenario.firms.same_salary {
                salaries = vec![salaries[0]; size];
            }
            let wages_cents = salaries.iter().sum::<u64>().saturating_mul(scenario.pay.runs as u64);
            let Reverse((load, emptiest)) = loads.pop().expect("there is a shard");
            loads.push(Reverse((load + size, emptiest)));
            firms.push(Firm {
                shard: emptiest,
                employer: keys.identity(&format!("employer/{firm}")),
                rates: draw_rates(&mut rng),
                workers: terms.len()..terms.len() + size,
                is_small: size <= median,
                funding_cents: wages_cents.saturating_mul(2).min((1 << 48) - 1),
            });
            terms.extend(salaries.into_iter().map(|salary_cents| (firm, salary_cents)));
        }
        let hire = |(index, (firm, salary_cents)): (usize, (usize, u64))| Worker {
            identity: (shard.plays_reader(index) || firms[firm].shard == shard.index)
                .then(|| keys.identity(&format!("worker/{index}"))),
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
        let worker_at = workers
            .iter()
            .zip(0..)
            .filter_map(|(worker, index)| Some((worker.identity.as_ref()?.address(), index)))
            .collect();
        let firm_at = firms.iter().map(|firm| firm.employer.address()).zip(0..).collect();
        let accounts = |(index, attack): (usize, &Attack)| {
            (0..attack.accounts)
                .map(|account| keys.identity(&format!("attacker/{index}/{account}")))
                .collect()
        };
        let attackers: Vec<Vec<_>> = scenario.attacks.iter().enumerate().map(accounts).collect();
        Self { scenario, firms, workers, borrowers, attackers, shard, worker_at, firm_at, keys }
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

    /// Takes strangers' requests straight to the ledger, for this shard's part of the flood.
    pub fn courier(&self) -> Arc<Identity> {
        self.keys.identity(&format!("courier/{}", self.shard.index))
    }

    /// Gives a shard's people their gas money. No account sends from two processes.
    pub fn gas_source(&self, shard: usize) -> Arc<Identity> {
        self.keys.identity(&format!("gas/{shard}"))
    }

    /// Whether this shard sends all that the firm's employer and borrowers do, and keeps its books.
    pub fn plays_firm(&self, firm: usize) -> bool {
        self.firms[firm].shard == self.shard.index
    }

    pub fn own_firms(&self) -> impl Iterator<Item = usize> {
        (0..self.firms.len()).filter(|&firm| self.plays_firm(firm))
    }

    pub fn paid_by(&self, pay: &PayTransaction) -> Range<usize> {
        let first = self.firms[pay.firm].workers.start;
        first + pay.workers.start..first + pay.workers.end
    }

    pub fn worker_at(&self, account: Address) -> Option<usize> {
        self.worker_at.get(&account).copied()
    }

    /// The worker or employer with this account, if it reads through this shard.
    pub fn own_reader(&self, account: Address) -> Option<&Arc<Identity>> {
        match self.worker_at(account) {
            Some(worker) => self.shard.plays_reader(worker).then(|| self.workers[worker].identity()),
            None => self
                .firm_at
                .get(&account)
                .filter(|&&firm| self.plays_firm(firm))
                .map(|&firm| &self.firms[firm].employer),
        }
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
        Population::new(scenario, &Identity::from_secret(&[1; 32]).unwrap(), Shard::WHOLE)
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
    fn shards_share_the_firms_and_the_cold_readers_evenly_and_leave_out_none() {
        let whole = storm(|_| ());
        let funder = Identity::from_secret(&[1; 32]).unwrap();
        let shards = [0, 1, 2, 3, 4]
            .map(|index| Population::new(whole.scenario.clone(), &funder, Shard { index, count: 5 }));
        let staff = shards
            .each_ref()
            .map(|it| it.own_firms().map(|firm| it.firms[firm].workers.len()).sum::<usize>());
        let cold = shards
            .each_ref()
            .map(|it| (0..100_000).step_by(50).filter(|&at| it.shard.plays_reader(at)).count());
        for counts in [staff, cold] {
            assert!(
                counts.iter().sum::<usize>() == 2000 && counts.iter().all(|count| count.abs_diff(400) < 20),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn the_seed_alone_does_not_give_away_a_key() {
        let population = storm(|_| ());
        let other = Population::new(
            population.scenario.clone(),
            &Identity::from_secret(&[2; 32]).unwrap(),
            Shard::WHOLE,
        );
        assert_eq!(population.workers[7].salary_cents, other.workers[7].salary_cents);
        assert_eq!(population.worker_at(other.workers[7].identity().address()), None);
        assert_eq!(population.worker_at(storm(|_| ()).workers[7].identity().address()), Some(7));
    }
}
