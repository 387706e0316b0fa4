// etcd: three members, called through the leader's JSON gateway. It runs no user code, so a key's
// version stands in for the counter: one put, with no read before it and no conflict to retry.
import path from "node:path";
import { INSTALLED } from "../servers.mjs";

export const CLIENTS = { zipf: 1024, hot: 1024 };
export const WARM_UP_SECONDS = 5;

const url = (port) => `http://127.0.0.1:${port}`;

export async function start(servers) {
  const members = [0, 1, 2].map((index) => ({
    name: `member-${index}`,
    port: servers.firstPort + index,
    peerUrl: url(servers.firstPort + 3 + index),
  }));
  const cluster = members.map(({ name, peerUrl }) => `${name}=${peerUrl}`).join();
  for (const { name, port, peerUrl } of members) {
    const command = [
      path.join(INSTALLED, "etcd/usr/bin/etcd"),
      `--name=${name}`,
      `--initial-cluster=${cluster}`,
      `--listen-client-urls=${url(port)}`,
      `--advertise-client-urls=${url(port)}`,
      `--listen-peer-urls=${peerUrl}`,
      `--initial-advertise-peer-urls=${peerUrl}`,
      "--logger=zap",
      "--log-level=error",
    ];
    // Trades memory for less time in Go's collector.
    servers.start(name, command, { GOGC: "400" });
  }
  const leader = () => Promise.any(members.map(({ port }) => portIfLeader(port)));
  return [await servers.until("etcd's leader", leader)];
}

async function portIfLeader(port) {
  const response = await fetch(`${url(port)}/v3/maintenance/status`, {
    method: "POST",
    body: "{}",
  });
  const { header, leader } = await response.json();
  if (leader !== header.member_id) throw new Error("not the leader");
  return port;
}

export const add = (name) => ({
  path: "/v3/kv/put",
  body: `{"key":"${Buffer.from(name).toString("base64")}","value":"MQ==","prev_kv":true}`,
});

export const valueIn = (body) => Number(JSON.parse(body).prev_kv?.version ?? 0) + 1;
