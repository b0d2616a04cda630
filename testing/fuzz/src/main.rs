//! `make fuzz` runs this. It writes the seeds into its last argument, which is the corpus's folder.

#![no_main]

fn write_seeds() {
    let corpus = std::env::args().next_back().expect("there is always the program's name");
    for (index, seed) in veilpay_fuzz::seeds().iter().enumerate() {
        // The last argument is a file when a crash is played again.
        _ = std::fs::write(format!("{corpus}/seed-{index}"), seed);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |data: &[u8]| {
    veilpay_fuzz::run(data);
});
