"""Quotes freight, with rates from a carrier's gzipped feed: quotes.py PORT LANES_PORT DATABASE"""

import gzip
import http.client
import sqlite3
import sys
import threading

import flask
import waitress

app = flask.Flask("quotes")
lanes = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2]))
database = sqlite3.connect(sys.argv[3], check_same_thread=False)
database.execute("create table if not exists rates(lane primary key, cents_per_tonne_km)")
lock = threading.Lock()


@app.post("/feed")
def feed() -> str:
    rates = [line.split() for line in gzip.decompress(flask.request.data).decode().splitlines()]
    with lock, database:
        for lane, cents in rates:
            database.execute("replace into rates values(?, ?)", (lane, int(cents)))
    return "taken\n"


@app.get("/quote")
def quote() -> dict[str, int]:
    lane, tonnes = flask.request.args["lane"], int(flask.request.args["tonnes"])
    with lock:
        query = "select cents_per_tonne_km from rates where lane = ?"
        (rate,) = database.execute(query, (lane,)).fetchone()
        lanes.request("GET", f"/lanes/{lane}")
        kilometres = int(lanes.getresponse().read())
    return {"cents": rate * tonnes * kilometres}


waitress.serve(app, host="127.0.0.1", port=int(sys.argv[1]), threads=4)
