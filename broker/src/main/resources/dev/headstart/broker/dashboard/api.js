// Requests to the broker that served the page. The token never appears in a URL or a cookie.
const TOKEN_KEY = "headstart.token";
const REQUEST_TIMEOUT_MS = 4000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Returns the JSON body at `path`. An HTTP error is thrown with its code in `status`. */
export async function fetchJson(path) {
  const token = getToken();
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    throw Object.assign(new Error(`GET ${path} returned ${response.status}`), { status: response.status });
  }
  return response.json();
}

/** Returns the named players of `match`, which has none until one of its messages is scored. */
export async function fetchPlayers(match) {
  try {
    const { players } = await fetchJson(`v1/matches/${encodeURIComponent(match)}`);
    return players.filter(({ player }) => player).map((entry) => ({ ...entry, match }));
  } catch (error) {
    if (error.status === 404) return [];
    throw error;
  }
}
