"""A race for coins on a grid, with asyncio, and with no game server.

`python grid.py` lays out a board, starts three bots as processes and draws the game. While it runs,
`python grid.py Z` joins as player Z: type w, a, s and d, then Enter.

Each square is a variable and each move a transaction. So two players never share a square or a
coin, moves in different parts of the board do not conflict, and every picture is of one moment.
"""

import asyncio
import random
import sys
from dataclasses import dataclass

import tessel.aio
from tessel import TArray, TCounter, TMap, TVar

WIDTH, HEIGHT, COINS = 16, 8, 30
EMPTY, COIN = ".", "$"
STEPS = {"w": (0, -1), "a": (-1, 0), "s": (0, 1), "d": (1, 0)}


@dataclass
class Player:
    square: int
    coins: int


@dataclass
class Game:
    board: TArray[TVar[str]]
    players: TMap[str, Player]
    coins: TCounter


def neighbour(square, key):
    (y, x), (right, down) = divmod(square, WIDTH), STEPS[key]
    return (y + down) % HEIGHT * WIDTH + (x + right) % WIDTH


def distance(a, b):
    return abs(a % WIDTH - b % WIDTH) + abs(a // WIDTH - b // WIDTH)


async def lay_out(tx):
    game = Game(tx.array(WIDTH * HEIGHT, EMPTY), tx.map(of=(str, Player)), tx.counter(COINS))
    for square in random.sample(range(WIDTH * HEIGHT), COINS):
        tx.write(game.board[square], COIN)
    await tx.replace("grid/game", tx.var(game))
    return game


async def join(tx, game, name):
    if not await game.players.contains(tx, name):
        board = await tx.read_many(game.board)
        square = random.choice([at for at, holds in enumerate(board) if holds == EMPTY])
        tx.write(game.board[square], name)
        await game.players.insert(tx, name, Player(square, 0))


async def move(tx, game, name, key):
    me = await game.players.get(tx, name)
    to = neighbour(me.square, key)
    found = await tx.read(game.board[to])
    if found not in (EMPTY, COIN):
        return
    if found == COIN:
        await game.coins.take(tx, 1)
    tx.write(game.board[me.square], EMPTY)
    tx.write(game.board[to], name)
    await game.players.insert(tx, name, Player(to, me.coins + (found == COIN)))


async def look(tx, game, last=None):
    """The board and the scores, once the board differs from `last`."""
    board, players = await asyncio.gather(tx.read_many(game.board), game.players.items(tx))
    tx.check(board != last)
    return board, dict(players)


async def bot(t, game, name):
    while COIN in (board := await t.atomically(lambda tx: tx.read_many(game.board))):
        here = board.index(name)
        coins = [at for at, holds in enumerate(board) if holds == COIN]
        gaps = {key: min(distance(neighbour(here, key), coin) for coin in coins) for key in STEPS}
        key = min(gaps, key=gaps.get) if random.random() < 0.9 else random.choice("wasd")
        await t.atomically(move, game, name, key)
        await asyncio.sleep(0.4 if sys.stdout.isatty() else 0)


async def human(t, game, name):
    while line := await asyncio.to_thread(sys.stdin.readline):
        for key in filter(STEPS.get, line):
            await t.atomically(move, game, name, key)


async def play(t, name, strategy):
    game = await t.atomically((await t.wait_for("grid/game", Game)).read)
    await t.atomically(join, game, name)
    await strategy(t, game, name)


def draw(board, players):
    clear = "\033[H\033[J" if sys.stdout.isatty() else ""
    rows = (" ".join(board[at : at + WIDTH]) for at in range(0, len(board), WIDTH))
    scores = "  ".join(f"{name}: {player.coins}" for name, player in sorted(players.items()))
    print(clear + "\n".join(rows), scores, sep="\n", end="\n\n")


async def referee(t):
    game = await t.atomically(lay_out)
    start = asyncio.create_subprocess_exec
    bots = [await start(sys.executable, __file__, name, "--bot") for name in "ABC"]
    board = None
    while board is None or COIN in board:
        board, players = await t.atomically(look, game, board)
        draw(board, players)
        assert board.count(COIN) + sum(player.coins for player in players.values()) == COINS
        assert all(board[player.square] == name for name, player in players.items())
    assert [await process.wait() for process in bots] == [0] * len(bots)
    assert await t.atomically(game.coins.get) == 0
    await t.unregister("grid/game")
    print(f"each of {COINS} coins was picked up once")


async def main(name=None, flag=None):
    async with await tessel.aio.connect() as t:
        await (play(t, name[0], bot if flag == "--bot" else human) if name else referee(t))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
