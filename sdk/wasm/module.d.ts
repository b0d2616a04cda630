/* tslint:disable */
/* eslint-disable */

/**
 * The network and the place that an input is for. Each method uses it up.
 */
export class InputUse {
    free(): void;
    [Symbol.dispose](): void;
    /**
     * A table's inputs with their one proof. There is a width for each value.
     */
    encryptBatch(values: BigUint64Array | bigint[], widths: Uint8Array | number[], randomness: Uint8Array | number[]): Uint8Array;
    /**
     * The input's bytes, all of whose randomness follows from 32 secret bytes.
     */
    encrypt(value: bigint, limbs: number, randomness: Uint8Array | number[]): Uint8Array;
    /**
     * A network without an `input_seed` knows only format 1.
     */
    constructor(public_keys: Uint8Array | number[], input_seed: Uint8Array | number[] | null | undefined, chain_id: bigint, executor: Uint8Array | number[], app: Uint8Array | number[], sender: Uint8Array | number[]);
    /**
     * The operators' verdict on all of a table's inputs.
     */
    verifyBatch(batch: Uint8Array | number[], widths: Uint8Array | number[]): boolean;
    /**
     * The operators' verdict.
     */
    verify(input: Uint8Array | number[], limbs: number): boolean;
}

/**
 * Either every limb of the request, for [`decode`], or the key nodes whose shares are wrong.
 */
export class Opened {
    private constructor();
    free(): void;
    [Symbol.dispose](): void;
    get limbs(): Uint8Array;
    set limbs(value: Uint8Array | number[]);
    get wrong(): Uint8Array;
    set wrong(value: Uint8Array | number[]);
}

/**
 * One request's ciphertexts, and shares of it from different key nodes. `check` and `open` use it up.
 */
export class Reading {
    free(): void;
    [Symbol.dispose](): void;
    /**
     * The key nodes whose shares are wrong. All are, if the ciphertexts do not decode.
     */
    check(): Uint8Array;
    /**
     * With no ciphertext or share yet.
     */
    constructor(public_keys: Uint8Array | number[], request_id: Uint8Array | number[]);
    /**
     * Verifies and combines all the shares, which must be as many as the threshold.
     */
    open(): Opened;
    /**
     * Adds a share.
     */
    share(key_node: number, bytes: Uint8Array | number[]): void;
    /**
     * Adds the request's next ciphertext.
     */
    subject(handle: Uint8Array | number[], ciphertext: Uint8Array | number[], folded_limbs: number): void;
    /**
     * A key node's share, unless its answer does not open. All ciphertexts must have been added.
     */
    unseal(channel: Uint8Array | number[], key_node: number, sealed: Uint8Array | number[]): Uint8Array | undefined;
}

/**
 * The secret that a session shares with each of these answer keys, end to end. It is zero for a key of low order.
 */
export function channels(secret_key: Uint8Array | number[], answer_keys: Uint8Array | number[]): Uint8Array;

/**
 * The number in each limb, given how far to search first and its bound. Nothing if one is beyond its bound.
 */
export function decode(limbs: Uint8Array | number[], expected: BigUint64Array | bigint[], bounds: BigUint64Array | bigint[]): BigInt64Array | undefined;

/**
 * Builds the table for limbs whose bounds add up to this.
 */
export function prepare(bounds: bigint): void;

/**
 * Where the next part of a search begins, and then the limb's number if this part had it.
 */
export function searchPart(limb: Uint8Array | number[], from: bigint, reach: bigint, bounds: bigint): BigInt64Array;

export type InitInput = RequestInfo | URL | Response | BufferSource | WebAssembly.Module;

export interface InitOutput {
    readonly memory: WebAssembly.Memory;
    readonly __wbg_get_opened_limbs: (a: number) => [number, number];
    readonly __wbg_get_opened_wrong: (a: number) => [number, number];
    readonly __wbg_inputuse_free: (a: number, b: number) => void;
    readonly __wbg_opened_free: (a: number, b: number) => void;
    readonly __wbg_reading_free: (a: number, b: number) => void;
    readonly __wbg_set_opened_limbs: (a: number, b: number, c: number) => void;
    readonly __wbg_set_opened_wrong: (a: number, b: number, c: number) => void;
    readonly channels: (a: number, b: number, c: number, d: number) => [number, number, number, number];
    readonly decode: (a: number, b: number, c: number, d: number, e: number, f: number) => [number, number, number, number];
    readonly inputuse_encrypt: (a: number, b: bigint, c: number, d: number, e: number) => [number, number, number, number];
    readonly inputuse_encryptBatch: (a: number, b: number, c: number, d: number, e: number, f: number, g: number) => [number, number, number, number];
    readonly inputuse_new: (a: number, b: number, c: number, d: number, e: bigint, f: number, g: number, h: number, i: number, j: number, k: number) => [number, number, number];
    readonly inputuse_verify: (a: number, b: number, c: number, d: number) => number;
    readonly inputuse_verifyBatch: (a: number, b: number, c: number, d: number, e: number) => number;
    readonly prepare: (a: bigint) => void;
    readonly reading_check: (a: number) => [number, number, number, number];
    readonly reading_new: (a: number, b: number, c: number, d: number) => [number, number, number];
    readonly reading_open: (a: number) => [number, number, number];
    readonly reading_share: (a: number, b: number, c: number, d: number) => void;
    readonly reading_subject: (a: number, b: number, c: number, d: number, e: number, f: number) => [number, number];
    readonly reading_unseal: (a: number, b: number, c: number, d: number, e: number, f: number) => [number, number, number, number];
    readonly searchPart: (a: number, b: number, c: bigint, d: bigint, e: bigint) => [number, number, number, number];
    readonly __wbindgen_externrefs: WebAssembly.Table;
    readonly __wbindgen_malloc: (a: number, b: number) => number;
    readonly __wbindgen_free: (a: number, b: number, c: number) => void;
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
