/* tslint:disable */
/* eslint-disable */

/**
 * The address that [`create`] gives a firm.
 */
export function address_of(page: any, firm: string): string;

/**
 * Answers one request of the page's sender.
 */
export function as_anyone(page: any, firm: string, request: string): Promise<string>;

/**
 * Answers one request of an officer, or of somebody who is to become one.
 */
export function as_employer(page: any, firm: string, request: string): Promise<string>;

/**
 * Answers one request of a visitor that is a contract wallet. The page must be able to sign as the reader.
 */
export function as_wallet(page: any, firm: string, request: string): Promise<string>;

/**
 * Answers one request of the page's visitor: for itself, or for the worker `hired_as`, whom it has taken over from.
 */
export function as_worker(page: any, firm: string, request: string, hired_as?: string | null): Promise<string>;

/**
 * See [`Move::check`].
 */
export function check_move(page: any, old: string, paid_until: string): Promise<string>;

/**
 * See [`Link::claim`].
 */
export function claim_link(page: any, link: string, reader: string): Promise<string>;

/**
 * Creates a firm for the page's sender.
 */
export function create(page: any, firm: string): Promise<string>;

/**
 * Has a contract wallet sign as it did for earlier releases, and gives the secret keys that they derived from that.
 */
export function earlier_readers(page: any): Promise<string>;

/**
 * See [`Move::finish`].
 */
export function finish_move(page: any, old: string, paid_until: string, successor: string): Promise<string>;

/**
 * Fails for a link that is damaged, replaced or of no genuine firm.
 */
export function look_at_link(page: any, link: string): Promise<string>;

/**
 * See [`sheet::MAX_BYTES`].
 */
export function max_bytes(): number;

/**
 * See [`Layout::outline`].
 */
export function outline(file: Uint8Array | number[], layout: string): string;

/**
 * Makes a job of a file, with its review.
 */
export function plan(page: any, firm: string, purpose: string, file: Uint8Array | number[], layout: string): Promise<string>;

/**
 * See [`Employer::remember`].
 */
export function remember(page: any, firm: string, choices: string): Promise<string>;

/**
 * Has the page's sender, which is a plain key, sign in. Gives the secret key of its reader.
 */
export function sign_in(page: any): Promise<string>;

/**
 * See [`Employer::unignore`].
 */
export function unignore(page: any, firm: string, header: string): Promise<string>;

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly address_of: (a: any, b: number, c: number) => [number, number, number, number];
    readonly as_anyone: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly as_employer: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly as_wallet: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly as_worker: (a: any, b: number, c: number, d: number, e: number, f: number, g: number) => any;
    readonly check_move: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly claim_link: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly create: (a: any, b: number, c: number) => any;
    readonly earlier_readers: (a: any) => any;
    readonly finish_move: (a: any, b: number, c: number, d: number, e: number, f: number, g: number) => any;
    readonly look_at_link: (a: any, b: number, c: number) => any;
    readonly max_bytes: () => number;
    readonly outline: (a: number, b: number, c: number, d: number) => [number, number, number, number];
    readonly plan: (a: any, b: number, c: number, d: number, e: number, f: number, g: number, h: number, i: number) => any;
    readonly remember: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly sign_in: (a: any) => any;
    readonly unignore: (a: any, b: number, c: number, d: number, e: number) => any;
    readonly wasm_bindgen__convert__closures_____invoke__h0e9c35b4ae84bb35: (a: number, b: number, c: any, d: any) => void;
    readonly wasm_bindgen__convert__closures_____invoke__hcd3a2ffef66ce637: (a: number, b: number, c: any) => [number, number];
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_realloc: (a: number, b: number, c: number, d: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
    readonly __wbindgen_exn_store: (a: number) => void;
    readonly __externref_table_alloc: () => number;
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __wbindgen_destroy_closure: (a: number, b: number) => void;
    readonly __externref_table_dealloc: (a: number) => void;
    readonly __wbindgen_start: () => void;
}

export type SyncInitInput = BufferSource | WebAssembly.Module;

/**
 * Instantiates the given `module`, which can either be bytes or
 * a precompiled `WebAssembly.Module`.
 *
 * @param {{ module: SyncInitInput }} module - Passing `SyncInitInput` directly is deprecated.
 *
 * @returns {InitOutput}
 */
export function initSync(module: { module: SyncInitInput } | SyncInitInput): InitOutput;

/**
 * If `module_or_path` is {RequestInfo} or {URL}, makes a request and
 * for everything else, calls `WebAssembly.instantiate` directly.
 *
 * @param {{ module_or_path: InitInput | Promise<InitInput> }} module_or_path - Passing `InitInput` directly is deprecated.
 *
 * @returns {Promise<InitOutput>}
 */
export default function __wbg_init (module_or_path?: { module_or_path: InitInput | Promise<InitInput> } | InitInput | Promise<InitInput>): Promise<InitOutput>;
