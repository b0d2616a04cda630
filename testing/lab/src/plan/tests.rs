use super::*;

fn scenarios() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn shipped(file: impl AsRef<Path>) -> Plan {
    let read = |folder| fs::read_to_string(scenarios().join(folder).join(&file)).unwrap();
    let layout: Layout = toml::from_str(&read("layouts")).unwrap();
    let count = layout.machines.iter().map(|group| group.count).sum();
    let hosts: Vec<_> = (0..count).map(|index: usize| format!("host-{index}")).collect();
    Plan::new(read(".").parse().unwrap(), &layout, &hosts, 7000).unwrap()
}

/// How often the rarest and the commonest of so many things are named.
fn least_and_most(things: usize, named: impl Iterator<Item = String>) -> [usize; 2] {
    let mut counts = std::collections::HashMap::<_, usize>::new();
    named.for_each(|name| *counts.entry(name).or_default() += 1);
    assert_eq!(counts.len(), things);
    [*counts.values().min().unwrap(), *counts.values().max().unwrap()]
}

#[test]
fn every_shipped_layout_gives_each_node_of_its_scenario_a_machine() {
    let files: Vec<_> = fs::read_dir(scenarios().join("layouts")).unwrap().map(Result::unwrap).collect();
    assert!(files.len() >= 3);
    for file in files {
        let plan = shipped(file.file_name());
        assert_eq!(HashSet::<_>::from_iter(plan.all(Service::Witness).map(|it| &it.host)).len(), 3);
        assert!(plan.nodes(Role::Operator).map(|node| node.index).eq(0..20));
        let honest = plan.all(Service::Operator).map(|node| node.index);
        assert!(honest.eq(plan.scenario.faultless(Role::Operator)));
        assert!(
            plan.machines.iter().all(|it| plan
                .processes_on(&it.host)
                .filter(|it| it.service != Service::Witness)
                .count()
                == 1),
            "{:?}",
            file.path()
        );
    }
}

#[test]
fn only_the_nodes_that_a_layout_names_are_recorded_and_its_spares() {
    let mut recorded = shipped("national-far.toml").recorded_nodes();
    recorded.sort();
    let keys = [0, 7].map(|index| NodeId { role: Role::Key, index });
    assert_eq!(recorded, [&[1, 8, 15, 20, 21, 22].map(NodeId::operator)[..], &keys].concat());
    assert_eq!(shipped("payday-full.toml").recorded.len(), 20 + 13);
}

#[test]
fn replicas_mirrors_and_gateways_each_get_an_equal_part_of_their_callers() {
    let folder = tempfile::tempdir().unwrap();
    let plan = shipped("national.toml").save(&folder.path().join("plan")).unwrap();
    let first = |list: String| list.split(',').find(|url| url.ends_with("#first")).unwrap().to_owned();
    let sources = plan.all(Service::Mirror).map(|it| first(plan.ledger_for(it, plan.replica_urls())));
    assert_eq!(least_and_most(3, sources), [2, 2]);
    let followers = plan
        .processes
        .iter()
        .filter(|it| ![Service::Ledger, Service::Witness, Service::Mirror].contains(&it.service));
    assert_eq!(least_and_most(6, followers.map(|it| first(plan.ledger_for(it, plan.ledger_urls())))), [8, 9]);

    let network = Network { gateways: plan.committee().unwrap().gateways, ..Network::default() };
    let known = plan.all(Service::Load).flat_map(|shard| plan.known_to(shard, &network).gateways);
    assert_eq!(least_and_most(6, known.map(|gateway| gateway.url)), [6, 6]);
}

#[test]
fn nodes_spares_and_people_are_dealt_to_the_regions_in_turn_and_call_the_ledger_in_their_own() {
    let plan = shipped("national-far.toml");
    assert!(plan.all(Service::Spare).map(|spare| spare.index).eq(20..23));
    for process in &plan.processes {
        let region = plan.region_of(&process.host);
        assert_eq!(region, Some(process.index % 3), "{}", process.name());
        let urls = match process.service {
            Service::Ledger | Service::Witness => continue,
            Service::Mirror => plan.replica_urls(),
            _ => plan.ledger_urls(),
        };
        let list = plan.ledger_for(process, urls);
        let first = list.split(',').find_map(|url| url.strip_suffix("#first")).unwrap();
        let endpoint = plan.processes.iter().find(|other| other.url() == first).unwrap();
        assert_eq!(plan.region_of(&endpoint.host), region, "{}", process.name());
    }
}

#[test]
fn a_layout_that_leaves_a_region_without_a_role_is_refused() {
    let scenario = fs::read_to_string(scenarios().join("payday-far.toml")).unwrap();
    let layout = r#"machines = [
        { count = 3, cores = 1, runs = ["load", "ledger", "operator", "gateway"] },
        { count = 2, cores = 1, runs = ["key"] },
    ]"#;
    let hosts = ["a", "b", "c", "d", "e"].map(String::from);
    let refusal = Plan::new(scenario.parse().unwrap(), &toml::from_str(layout).unwrap(), &hosts, 7000);
    assert_eq!(refusal.unwrap_err().to_string(), "no machine of the layout runs `key` in region 2");
}
