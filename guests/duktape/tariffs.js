// Prices parcels. A request is a line with an operation and a subject, then perhaps a line of JSON.
//
// Duktape reads and writes JSON strings, and writes digits, through tables, which carry taint only
// under the policy `index`. So replies are put together by hand, for `data` and `copy` to follow.
var POSTCODE = /^([A-Z]{2})\d+ \d[A-Z]{2}$/;
var tariffs = {}, quotes = {}, revenue = {};

function money(cents) {
    var text = "";
    for (var place = 0; cents > 0 || place < 3; place++) {
        text = String.fromCharCode(48 + cents % 10) + (place === 2 ? "." : "") + text;
        cents = Math.floor(cents / 10);
    }
    return text;
}

function chargeableKilograms(parcel) {
    var volume = parcel.cm.reduce(function (product, side) { return product * side; }, 1);
    return Math.max(parcel.grams / 1000, volume / 5000);
}

var operations = {
    tariff: function (area, details) {
        tariffs[area] = details;
        return "OK " + JSON.stringify(details);
    },
    quote: function (subject, details) {
        var match = POSTCODE.exec(details.postcode.toUpperCase());
        if (!match) throw new Error("not a postcode: " + details.postcode);
        var tariff = tariffs[match[1]] || { base: 595, perKilogram: 80 };
        var cents = tariff.base;
        details.parcels.forEach(function (parcel) {
            cents += Math.ceil(chargeableKilograms(parcel) * tariff.perKilogram);
        });
        var parts = subject.split(" for ");
        quotes[parts[0]] = { customer: parts[1].trim(), area: match[1], cents: cents };
        return "QUOTE " + parts[0] + " " + money(cents);
    },
    accept: function (id) {
        var quote = quotes[id];
        if (!quote) throw new Error("no such quote: " + id);
        delete quotes[id];
        revenue[quote.area] = (revenue[quote.area] || 0) + quote.cents;
        return "INVOICE " + quote.customer + " owes " + money(quote.cents);
    },
    summary: function (count) {
        var areas = Object.keys(revenue).sort(function (a, b) { return revenue[b] - revenue[a]; });
        var best = areas.slice(0, Number(count));
        return best.map(function (area) { return area + "=" + money(revenue[area]); }).join(" ");
    }
};

function handle(message) {
    try {
        var lines = message.split("\n"), space = lines[0].indexOf(" ");
        var operation = operations[lines[0].slice(0, space)];
        return operation(lines[0].slice(space + 1), lines[1] && JSON.parse(lines[1])) + "\n";
    } catch (error) {
        return "ERROR " + error.message + "\n";
    }
}
