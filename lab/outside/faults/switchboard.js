// A relay on every link between two nodes, so that any link can be cut without a word to either end.
import { once } from 'node:events';
import { connect, createServer } from 'node:net';

export class Switchboard {
  #ports = new Map();
  #flows = new Set();
  #cuts = new Set();

  async open(places) {
    for (const from of places.keys()) {
      for (const [to, { peer }] of places.entries()) {
        if (from === to) continue;
        const server = createServer({ noDelay: true }, (caller) => this.#relay(caller, from, to, peer)).listen(0, '127.0.0.1');
        await once(server, 'listening');
        this.#ports.set(`${from} ${to}`, [from, to, server.address().port]);
      }
    }
  }

  /** The lines of a node's configuration that lead its calls through here. */
  settingsOf(node) {
    return [...this.#ports.values()].filter(([from]) => from === node).map(([, to, port]) => `dial.${to} = 127.0.0.1:${port}`);
  }

  /** Holds back all bytes for which `isCut(from, to)`, until the function that it returns is called. */
  cut(isCut) {
    this.#cuts.add(isCut);
    this.#flows.forEach((flow) => this.#regulate(flow));
    return () => {
      this.#cuts.delete(isCut);
      this.#flows.forEach((flow) => this.#regulate(flow));
    };
  }

  #relay(caller, from, to, address) {
    const [host, port] = address.split(':');
    const callee = connect({ host, port, noDelay: true });
    for (const flow of [{ source: caller, sink: callee, from, to }, { source: callee, sink: caller, from: to, to: from }]) {
      this.#flows.add(flow);
      flow.source.on('data', (data) => flow.sink.write(data));
      flow.source.on('error', () => flow.source.destroy());
      flow.source.on('close', () => {
        this.#flows.delete(flow);
        flow.sink.destroySoon();
      });
      this.#regulate(flow);
    }
  }

  #regulate({ source, from, to }) {
    if ([...this.#cuts].some((isCut) => isCut(from, to))) source.pause();
    else source.resume();
  }
}
