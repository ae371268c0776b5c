// Reads lines, and prints the three commonest words with the lines on which each appears.
#include <algorithm>
#include <cstdio>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

struct Entry {
    std::string word;
    unsigned count = 0;
    std::set<unsigned> lines;
};

static std::unordered_map<std::string, std::shared_ptr<Entry>> entries;

static void note(const std::string &word, unsigned line) {
    auto &entry = entries[word];
    if (!entry) entry = std::make_shared<Entry>(Entry{word, 0, {}});
    entry->count++;
    entry->lines.insert(line);
}

int main() {
    std::string word;
    unsigned line = 1;
    for (int byte; (byte = std::getchar()) != EOF; line += byte == '\n') {
        if (byte > ' ') word += byte;
        else if (!word.empty()) note(std::exchange(word, ""), line);
    }

    std::vector<std::shared_ptr<Entry>> ranking;
    for (const auto &[_, entry] : entries) ranking.push_back(entry);
    std::sort(ranking.begin(), ranking.end(), [](const auto &a, const auto &b) {
        return std::tie(b->count, a->word) < std::tie(a->count, b->word);
    });
    ranking.resize(std::min<size_t>(ranking.size(), 3));
    for (const auto &entry : ranking) {
        std::string text = entry->word + " x" + std::to_string(entry->count) + ":";
        for (unsigned number : entry->lines) text += " " + std::to_string(number);
        std::puts(text.c_str());
    }
}
