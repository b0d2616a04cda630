// A contract grants a value that is not public to the reader whose key everyone knows. A stranger asks in that name.
import { connect, deployBox, done, network, options, sdk, viem } from './sdk.mjs'
const box = await deployBox(), anyone = connect(viem.sha256(viem.toHex('veilpay/anyone'))), reader = anyone.account.address
const { handles, values } = await box.make(1, reader, options.how)
await anyone.waitForHandle({ handle: handles[0] })
const [access] = await anyone.readContract({ address: network.contracts.decryption, abi: sdk.decryptionAbi, functionName: 'mayRead', args: [[{ reader, handles, grants: [] }]] })
const got = await anyone.decrypt({ handles, grants: [], timeoutMs: 15000 }).then(String, (error) => error.name)
done({ ledgerAllows: access.isAllowed, secret: values[0], got })
