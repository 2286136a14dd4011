/** For benchmarks in a co-op of any size. */
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { type Network, ROOT } from "./network.ts";

export async function found(network: Network, members: number): Promise<void> {
  const java = join((await network.commons("jdk")).trim(), "bin/java");
  const source = join(ROOT, "cli/src/test/java/coop/tidewater/cli/CrowdedDemo.java");
  execFileSync(java, ["-cp", join(ROOT, "dist/*"), source, network.folder, String(members)], { stdio: "pipe" });
  await network.start(4);
}

export const timer =
  (members: number) =>
  async <T>(what: string, step: () => Promise<T>) => {
    const start = performance.now();
    const result = await step();
    console.log(`${members}: ${what}: ${((performance.now() - start) / 1000).toFixed(2)} s`);
    return result;
  };
