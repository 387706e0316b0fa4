// An S3 bucket on this machine, by SeaweedFS. It stands for a service, so its CPU is not counted.
import path from "node:path";
import { INSTALLED } from "./servers.mjs";

const KEY = "peers";

/** Returns its settings, and a way to list it. It also takes SeaweedFS's usual ports. */
export async function startBucket(servers, name, port) {
  const identities = [
    { name: KEY, credentials: [{ accessKey: KEY, secretKey: KEY }], actions: ["Admin"] },
    { name: "anonymous", actions: ["Admin"] },
  ];
  servers.startUncounted("bucket", [
    path.join(INSTALLED, "seaweedfs/bin/weed"),
    "server",
    `-dir=${servers.newFolder("bucket")}`,
    `-s3.config=${servers.write("s3.json", JSON.stringify({ identities }))}`,
    "-ip=127.0.0.1",
    "-ip.bind=127.0.0.1",
    "-master.telemetry=false",
    "-master.peers=none",
    "-master.volumeSizeLimitMB=1024",
    "-volume.max=32",
    "-s3",
    `-s3.port=${port}`,
    "-s3.port.iceberg=0",
  ]);
  const endpoint = `http://127.0.0.1:${port}`;
  await servers.until("the bucket", async () => {
    await fetch(`${endpoint}/${name}`, { method: "PUT" });
    return (await fetch(`${endpoint}/${name}/probe`, { method: "PUT", body: "x" })).ok;
  });
  return {
    s3: { bucket: name, endpoint, region: "us-east-1", access_key_id: KEY, secret_access_key: KEY },
    list: async () => (await fetch(`${endpoint}/${name}?list-type=2`)).text(),
  };
}
