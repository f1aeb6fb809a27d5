//! Phones and relays on loopback, with real crypto and fsyncs.
//!
//!     cargo bench -p kinfold --bench network [-- latency | wake | news | day | mix | first-copy | overload | recovery | bulk | connections]

#![allow(clippy::unwrap_used)]

#[allow(dead_code)]
#[path = "../../tests/sockets/cluster.rs"]
mod cluster;
mod connections;

mod bulk;
mod latency;
mod mix;
mod news;
mod overload;
mod process;
mod proxy;
mod recovery;
#[path = "../size/mod.rs"]
mod size;
mod syncs;
mod wake;

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime.unwrap().block_on(async {
        if let [word, service] = &arguments[..]
            && word == "child"
        {
            return process::serve(service).await;
        }
        let wanted = |name: &str| arguments.is_empty() || arguments.iter().any(|word| word == name);
        if wanted("latency") {
            latency::run().await;
        }
        if wanted("wake") {
            wake::run().await;
        }
        if wanted("news") {
            news::run().await;
        }
        if wanted("day") {
            news::day().await;
        }
        if wanted("mix") {
            mix::run().await;
        }
        if wanted("first-copy") {
            news::first_copy().await;
        }
        if wanted("overload") {
            overload::run().await;
        }
        if wanted("recovery") {
            recovery::run().await;
        }
        if wanted("bulk") {
            bulk::run().await;
        }
        if wanted("connections") {
            connections::run().await;
        }
    });
}
