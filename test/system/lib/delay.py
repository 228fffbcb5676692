# Passes port 23191 on to 23190, with a delay each way of as many milliseconds as its argument says.
import asyncio,sys,time
async def pump(r,w):
    q=asyncio.Queue()
    async def out():
        while True:
            t,b=await q.get(); await asyncio.sleep(t-time.time())
            if not b: w.close(); return
            w.write(b)
    task=asyncio.create_task(out())
    while True:
        b=await r.read(1<<20); q.put_nowait((time.time()+int(sys.argv[1])/1000,b))
        if not b: return await task
async def conn(r,w):
    r2,w2=await asyncio.open_connection("127.0.0.1",23190,limit=1<<20); await asyncio.gather(pump(r,w2),pump(r2,w))
async def main(): await (await asyncio.start_server(conn,"127.0.0.1",23191)).serve_forever()
asyncio.run(main())
