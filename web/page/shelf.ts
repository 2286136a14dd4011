/** What this browser remembers under one name. Each fact has a key of its own, so that two tabs do not undo each other. */
export class Shelf {
  constructor(private readonly prefix = "commons/") {}

  within(name: string): Shelf {
    return new Shelf(`${this.prefix}${name}/`);
  }

  get(name: string): string | undefined {
    return localStorage.getItem(this.prefix + name) ?? undefined;
  }

  set(name: string, value: string): void {
    localStorage.setItem(this.prefix + name, value);
  }

  remove(name: string): void {
    localStorage.removeItem(this.prefix + name);
  }

  values(): string[] {
    return this.#keys().map((key) => localStorage.getItem(key) ?? "");
  }

  clear(): void {
    for (const key of this.#keys()) localStorage.removeItem(key);
  }

  #keys(): string[] {
    return Object.keys(localStorage).filter((key) => key.startsWith(this.prefix));
  }
}
