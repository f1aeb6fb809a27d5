//! SeaweedFS, which stands in for a provider's S3.

use std::net::SocketAddr;

use serde_json::json;

use super::recipe::Recipe;
use super::{Layout, http};

/// The name of the bucket, and the id of the key that opens it.
pub const NAME: &str = "kinfold";
/// Its parts, in the order of their ports. Each has one for HTTP and then one for gRPC.
const PARTS: [&str; 4] = ["s3", "filer", "master", "volume"];
/// Too many to be kept beside the file's name.
const PROBE_BYTES: usize = 4096;

pub fn recipe(layout: &Layout, secret: &str) -> Recipe {
    let ip = layout.bucket.ip();
    let mut line = format!(
        "weed server -dir=. -ip={ip} -ip.bind={ip} -master.telemetry=false
         -master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=100MiB
         -master.electionTimeout=1s -s3 -s3.config=s3.json -s3.port.iceberg=0
         -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
    );
    let mut litter = Vec::new();
    for (part, port) in PARTS.into_iter().zip((layout.bucket.port()..).step_by(2)) {
        let grpc = port + 1;
        line += &format!(" -{part}.port={port} -{part}.port.grpc={grpc}");
        litter.push(format!("/tmp/seaweedfs-{part}-grpc-{grpc}.sock").into());
    }
    let actions = ["Read", "Write", "List"].map(|action| format!("{action}:{NAME}"));
    let keys = [json!({ "accessKey": NAME, "secretKey": secret })];
    let users =
        json!({ "identities": [{ "name": NAME, "credentials": keys, "actions": actions }] });
    Recipe { litter, ..Recipe::new(&line, vec![("s3.json", users.to_string())]) }
}

/// Makes the bucket if there is none, and fails unless the server can store an object.
pub fn prepare(layout: &Layout) -> anyhow::Result<()> {
    let filer = SocketAddr::new(layout.bucket.ip(), layout.bucket.port() + 2);
    let bucket = format!("http://{filer}/buckets/{NAME}/");
    http().get(&bucket).call().or_else(|_| http().post(&bucket).send_empty())?;
    // Its first write waits for new volumes, which can take longer than a relay does.
    let probe = format!("{bucket}probe");
    http().put(&probe).send(&[0; PROBE_BYTES])?;
    http().delete(&probe).call()?;
    http().get(format!("http://{}/healthz", layout.bucket)).call()?;
    Ok(())
}
