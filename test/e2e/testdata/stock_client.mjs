// Runs each line of standard input, GET key or SET key value, with node-redis, and prints ok or the error.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const { createCluster } = createRequire(new URL("../../../clients/typescript/", import.meta.url))("@redis/client");
const options = process.argv[3] === "true" ? { useReplicas: true } : {};
const cluster = createCluster({ rootNodes: [{ url: `redis://${process.argv[2]}` }], ...options });
cluster.on("error", (error) => console.error(error));
await cluster.connect();
for await (const line of createInterface({ input: process.stdin })) {
  const [name, key, value] = line.split(" ");
  console.log(await (name === "GET" ? cluster.get(key) : cluster.set(key, value)).then(() => "ok", String));
}
cluster.destroy();
