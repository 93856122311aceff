package io.spongepool.node.config;

import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.owner.session.Tenant;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The settings {@code tenants.*}, with user names resolved. Immutable. */
public final class TenantRules {
    static final TenantRules NONE = new TenantRules(List.of(), List.of(), List.of(), List.of());

    private static final String USER_PREFIX = "user:";
    private static final String WILDCARD = "*";
    private static final int MAX_RULE_COUNT = 10_000;
    private static final int MAX_NAME_BYTES = 200;
    private static final Pattern NAME = Pattern.compile("[a-z]+:.+", Pattern.DOTALL);

    /** {@code pattern} is a tenant, or a prefix of tenants followed by {@code *}. */
    public record Rule<T>(String pattern, T value) {
        boolean matches(String tenant) {
            return pattern.endsWith(WILDCARD)
                    ? tenant.startsWith(pattern.substring(0, pattern.length() - 1))
                    : tenant.equals(pattern);
        }

        int getPrecedence() {
            return pattern.endsWith(WILDCARD) ? pattern.length() : Integer.MAX_VALUE;
        }

        @Override
        public String toString() {
            return pattern + "=" + value;
        }
    }

    private final List<Rule<Integer>> weights;
    private final List<Rule<Long>> memoryLimits;
    private final List<Rule<Long>> totalLimits;

    /** The values are user ids. */
    private final List<Rule<Integer>> claims;

    private TenantRules(
            List<Rule<Integer>> weights,
            List<Rule<Long>> memoryLimits,
            List<Rule<Long>> totalLimits,
            List<Rule<Integer>> claims) {
        this.weights = weights;
        this.memoryLimits = memoryLimits;
        this.totalLimits = totalLimits;
        this.claims = claims;
    }

    static TenantRules resolveRules(NodeConfig config) throws ConfigException {
        List<Rule<Integer>> claims = new ArrayList<>();
        for (Rule<String> rule : resolvePatterns(config, Settings.TENANTS_CLAIMS)) {
            HostIdentity.resolveUserId(config, Settings.TENANTS_CLAIMS, rule.value())
                    .ifPresent(userId -> claims.add(new Rule<>(rule.pattern(), userId)));
        }
        return new TenantRules(
                resolvePatterns(config, Settings.TENANTS_WEIGHTS),
                resolvePatterns(config, Settings.TENANTS_MEMORY_LIMITS),
                resolvePatterns(config, Settings.TENANTS_TOTAL_LIMITS),
                claims);
    }

    /** Throws {@link IllegalArgumentException} unless {@code tenant} is a valid name. */
    public static void checkName(String tenant) {
        if (!NAME.matcher(tenant).matches() || tenant.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES) {
            throw Units.createSyntaxError(
                    tenant,
                    "a tenant of the form KIND:NAME, such as queue:root.etl or user:alice, of at most " + MAX_NAME_BYTES
                            + " bytes");
        }
    }

    /** Parses a list of {@code PATTERN=VALUE}. With {@code patternsUnique}, a pattern may have only one value. */
    static <T> Function<String, List<Rule<T>>> createParser(Function<String, T> valueParser, boolean patternsUnique) {
        return Parsers.createListParser(text -> parseRule(text, valueParser), MAX_RULE_COUNT)
                .andThen(rules -> {
                    Set<String> patterns = new HashSet<>();
                    for (Rule<T> rule : rules) {
                        if (!patterns.add(rule.pattern()) && patternsUnique) {
                            throw new IllegalArgumentException("'" + rule.pattern() + "' is listed twice");
                        }
                    }
                    return rules;
                });
    }

    public boolean mayClaim(int userId, String tenant) {
        return claims.stream().anyMatch(rule -> rule.value() == userId && rule.matches(tenant));
    }

    TenantPolicy getPolicy(String tenant) {
        return new TenantPolicy(
                findValue(weights, tenant).orElse(TenantPolicy.DEFAULT.weight()),
                findValue(memoryLimits, tenant).orElse(Long.MAX_VALUE),
                findValue(totalLimits, tenant).orElse(Long.MAX_VALUE));
    }

    boolean hasLimits() {
        return !memoryLimits.isEmpty() || !totalLimits.isEmpty();
    }

    private static <T> Optional<T> findValue(List<Rule<T>> rules, String tenant) {
        return rules.stream()
                .filter(rule -> rule.matches(tenant))
                .max(Comparator.comparingInt(Rule::getPrecedence))
                .map(Rule::value);
    }

    private static <T> Rule<T> parseRule(String text, Function<String, T> valueParser) {
        int separatorIndex = text.lastIndexOf('=');
        if (separatorIndex < 0) {
            throw Units.createSyntaxError(text, "TENANT=VALUE");
        }
        String pattern = text.substring(0, separatorIndex).strip();
        if (!pattern.equals(WILDCARD)) {
            checkName(pattern);
        }
        return new Rule<>(
                pattern, valueParser.apply(text.substring(separatorIndex + 1).strip()));
    }

    /** The tenant of a user has its id, which unlike its name needs no lookup for each session. */
    private static <T> List<Rule<T>> resolvePatterns(NodeConfig config, Setting<List<Rule<T>>> setting)
            throws ConfigException {
        List<Rule<T>> rules = new ArrayList<>();
        for (Rule<T> rule : config.find(setting).orElse(List.of())) {
            if (rule.pattern().startsWith(USER_PREFIX) && !rule.pattern().equals(USER_PREFIX + WILDCARD)) {
                HostIdentity.resolveUserId(config, setting, rule.pattern().substring(USER_PREFIX.length()))
                        .ifPresent(userId -> rules.add(new Rule<>(Tenant.formatUserTenant(userId), rule.value())));
            } else {
                rules.add(rule);
            }
        }
        return List.copyOf(rules);
    }
}
