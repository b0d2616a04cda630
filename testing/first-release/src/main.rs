//! For tests that are not written in Rust.

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let shown = veilpay_first_release::run(".".as_ref(), std::env::args().skip(1)).await?;
    Ok(veilpay_node::process::print(shown.to_string())?)
}
