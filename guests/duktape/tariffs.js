// Prices parcels. Each request and each reply is one JSON object.
var POSTCODE = /^([A-Z]{2})\d+ \d[A-Z]{2}$/;
var tariffs = {}, quotes = {}, revenue = {};

function chargeableKilograms(parcel) {
    var volume = parcel.cm.reduce(function (product, side) { return product * side; }, 1);
    return Math.max(parcel.grams / 1000, volume / 5000);
}

var operations = {
    tariff: function (request) {
        tariffs[request.area] = { base: request.base, perKilogram: request.perKilogram };
        return { ok: true };
    },
    quote: function (request) {
        var match = POSTCODE.exec(request.postcode.toUpperCase());
        if (!match) throw new Error("not a postcode: " + request.postcode);
        var tariff = tariffs[match[1]] || { base: 595, perKilogram: 80 };
        var cents = tariff.base;
        request.parcels.forEach(function (parcel) {
            cents += Math.ceil(chargeableKilograms(parcel) * tariff.perKilogram);
        });
        quotes[request.id] = { customer: request.customer.trim(), area: match[1], cents: cents };
        return { id: request.id, price: (cents / 100).toFixed(2) };
    },
    accept: function (request) {
        var quote = quotes[request.id];
        if (!quote) throw new Error("no such quote: " + request.id);
        delete quotes[request.id];
        revenue[quote.area] = (revenue[quote.area] || 0) + quote.cents;
        return { invoice: quote };
    },
    summary: function () {
        var areas = Object.keys(revenue).sort(function (a, b) { return revenue[b] - revenue[a]; });
        return areas.slice(0, 5).map(function (area) { return area + "=" + revenue[area]; });
    }
};

function handle(message) {
    try {
        var request = JSON.parse(message);
        return JSON.stringify(operations[request.op](request)) + "\n";
    } catch (error) {
        return JSON.stringify({ error: error.message }) + "\n";
    }
}
